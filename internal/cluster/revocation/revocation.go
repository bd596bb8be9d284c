// Package revocation confirms that a client key which was taken out of the nodes' key files can change nothing more.
//
// Each node has its own key file, and the voters have none, so a removal has no revision. But a node chooses a
// proposal's snapshot before it last asks whether the key permits it. So once every node has dropped a key, each
// proposal that was made under that key has a snapshot no newer than the log's head. Once the log rejects such snapshots
// as too old, which takes up to a minute and holds for good, none of those proposals can commit.
//
// A node that has left is not asked, and may have been paused with its old keys. But it proposes nothing at a snapshot
// from after replica.Routes.DeparturesEnd, so the head is read after that time.
//
// A key may be put back during the wait. So the nodes are asked again at its end, and unless each
// has been without the key throughout, the confirmation begins again.
package revocation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	acceptsMethod = "revocation.accepts"
	// askTimeout bounds the call to one node, and stepTimeout a whole Advance.
	askTimeout, stepTimeout = 3 * time.Second, 12 * time.Second
	askedAtOnce             = 256

	logIsSilent = "the log does not answer"
)

// Purpose is what the digests of keys are made for.
const Purpose = "revocation"

// Key says which keys are being revoked: all of one name, except those that are kept.
type Key struct {
	Name string `json:"name"`
	// Kept holds the grants that nodes may go on having for that name, and Rivals the lines that they
	// must then have too. Package auth describes both.
	Kept   [][sha256.Size]byte `json:"kept,omitempty"`
	Rivals [][sha256.Size]byte `json:"rivals,omitempty"`
	// Age is how long ago the confirmation began. What a node heard from an issuer before that proves nothing.
	Age time.Duration `json:"age,omitempty"`
	// Unedited is for how long a node's files must have been as they are.
	Unedited time.Duration `json:"unedited,omitempty"`
}

// Confirmation is how far one has come. The operator's command keeps it, so any node can take the next step.
type Confirmation struct {
	Key Key `json:"key"`
	// Stopped names the nodes that the operator knows not to be running.
	Stopped []string `json:"stopped,omitempty"`
	// DeparturesEnd is set once every member has dropped the key, and is then that of their placement.
	DeparturesEnd tuple.Time `json:"departures_end,omitempty"`
	// SurveyedAt is the key's Age as the members were asked for that.
	SurveyedAt time.Duration `json:"surveyed_at,omitempty"`
	// DroppedBy, once it is set, is a revision after which no node reads a snapshot for a change with the key.
	DroppedBy tuple.Revision `json:"dropped_by,omitempty"`
	// Waiting says what has yet to happen. It is empty once the revocation is confirmed.
	Waiting []string `json:"waiting,omitempty"`
	// Remaining then holds the names of the keys that the answering node accepts, which shows up a misspelt name.
	Remaining []string `json:"remaining,omitempty"`
}

// Keyring is a node's keys. *auth.Keyring implements it.
type Keyring interface {
	TermsInForce(name string, purpose []byte, maxAge time.Duration) (grants, rivals [][sha256.Size]byte, doubt error)
	EditedWithin(time.Duration) bool
	Names() []string
}

// Log is a node's end of the log. *feed.Client implements it.
type Log interface {
	Commit(context.Context, change.Proposal) (change.Receipt, error)
}

// Confirmer is one node's part.
type Confirmer struct {
	keys     Keyring
	replica  *replica.Replica
	log      Log
	endpoint *mesh.Endpoint
}

// New returns a node's confirmer, which also answers those of the other nodes.
func New(keys Keyring, r *replica.Replica, log Log, endpoint *mesh.Endpoint) *Confirmer {
	c := &Confirmer{keys, r, log, endpoint}
	mesh.Handle(endpoint, acceptsMethod, func(_ context.Context, key Key) (bool, error) { return c.accepts(key) })
	return c
}

// accepts fails with FailedPrecondition if the node cannot tell.
func (c *Confirmer) accepts(key Key) (bool, error) {
	grants, rivals, doubt := c.keys.TermsInForce(key.Name, []byte(Purpose), key.Age)
	switch {
	case !containsAll(key.Kept, grants):
		return true, nil
	case doubt != nil:
		return true, fault.New(codes.FailedPrecondition, "", "%v", doubt)
	case len(grants) > 0 && !containsAll(rivals, key.Rivals):
		return true, fault.New(codes.FailedPrecondition, "", "its key file lacks a line that the same tokens may match, which would have them refused")
	case c.keys.EditedWithin(key.Unedited):
		return true, fault.New(codes.FailedPrecondition, "", "it has restarted or its keys have changed since it was asked, so the wait begins again")
	}
	return false, nil
}

func containsAll(set, wanted [][sha256.Size]byte) bool {
	return !slices.ContainsFunc(wanted, func(digest [sha256.Size]byte) bool { return !slices.Contains(set, digest) })
}

// Advance takes a confirmation as far as it can go now. It fails only for one that can never end.
func (c *Confirmer) Advance(ctx context.Context, state *Confirmation) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if state.Key.Name == "" {
		return fault.New(codes.InvalidArgument, "", "the key has no name")
	}
	began := time.Now()
	state.Waiting = nil
	if state.DeparturesEnd == 0 {
		if err := c.survey(ctx, state); err != nil || state.DeparturesEnd == 0 {
			return err
		}
	}
	if state.DroppedBy == 0 {
		if c.awaitDepartures(ctx, state); state.DroppedBy == 0 {
			return nil
		}
	}
	inquiry := change.Inquiry(change.Idempotency{}, state.DroppedBy)
	inquiry.Ticket = rand.Uint64() | 1 // An inquiry needs a key or a ticket.
	switch _, err := c.log.Commit(ctx, inquiry); {
	case errors.Is(err, change.ErrTooOld):
		c.conclude(ctx, state, state.Key.Age-state.SurveyedAt+time.Since(began))
	case errors.Is(err, change.ErrConflict):
		state.Waiting = []string{"every node has dropped the key, but for up to a minute the log could still save a write that was on its way"}
	default:
		state.Waiting = []string{logIsSilent}
	}
	return nil
}

// survey sets DeparturesEnd if every member has dropped the key, and otherwise Waiting.
func (c *Confirmer) survey(ctx context.Context, state *Confirmation) error {
	routes := c.replica.Routes()
	if routes.Placement == nil {
		state.Waiting = []string{logIsSilent}
		return nil
	}
	for _, name := range state.Stopped {
		if routes.Placement.Member(name) == nil {
			return fault.New(codes.InvalidArgument, "", "no node is named %.100q; `pemba status` lists them", name)
		}
	}
	if state.Waiting = c.obstacles(ctx, routes, state.Key, state.Stopped); len(state.Waiting) > 0 {
		return nil
	}
	wasNotAsked := func(m *placement.Member) bool {
		asked := routes.Placement.Member(m.Name)
		return asked == nil || asked.Addr != m.Addr
	}
	_, err := c.replica.Sync(ctx)
	switch current := c.replica.Routes(); {
	case err != nil:
		state.Waiting = []string{logIsSilent}
	case slices.ContainsFunc(current.Placement.Members(), wasNotAsked):
		state.Waiting = []string{"a node has just joined or moved"}
	default:
		state.DeparturesEnd, state.SurveyedAt = current.DeparturesEnd(), state.Key.Age
	}
	return nil
}

// conclude ends a confirmation if no member can have had the key since the survey, and otherwise begins it again.
func (c *Confirmer) conclude(ctx context.Context, state *Confirmation, sinceSurvey time.Duration) {
	key := state.Key
	key.Unedited = sinceSurvey
	if state.Waiting = c.obstacles(ctx, c.replica.Routes(), key, state.Stopped); len(state.Waiting) > 0 {
		state.DeparturesEnd, state.DroppedBy = 0, 0
		return
	}
	state.Remaining = c.keys.Names()
}

// obstacles asks every member, and returns why any is not known to have dropped the key.
func (c *Confirmer) obstacles(ctx context.Context, routes *replica.Routes, key Key, stopped []string) []string {
	if routes.Placement == nil {
		return []string{logIsSilent}
	}
	members := routes.Placement.Members()
	obstacles := make([]string, len(members))
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	for i, m := range members {
		asking.Go(func() error {
			obstacles[i] = c.obstacleAt(ctx, m, m.Name == routes.Self.Name, key, stopped)
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return slices.DeleteFunc(obstacles, func(o string) bool { return o == "" })
}

// awaitDepartures sets DroppedBy if the log's time has passed DeparturesEnd, and otherwise Waiting.
func (c *Confirmer) awaitDepartures(ctx context.Context, state *Confirmation) {
	switch head, err := c.replica.Sync(ctx); {
	case err != nil:
		state.Waiting = []string{logIsSilent}
	case head.Time <= state.DeparturesEnd:
		state.Waiting = []string{"the list of nodes has changed lately, and a node that has left may take writes for some seconds more"}
	default:
		state.DroppedBy = head.Revision
	}
}

// obstacleAt returns why a node is not known to have dropped the key, or nothing. One that is silent may only be paused,
// and wake with its old keys, even if it has been taken for dead.
func (c *Confirmer) obstacleAt(ctx context.Context, m *placement.Member, isSelf bool, key Key, stopped []string) string {
	var accepts bool
	var err error
	if isSelf {
		accepts, err = c.accepts(key)
	} else {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		accepts, err = mesh.Call[Key, bool](ctx, c.endpoint, mesh.Named(m.Name, m.Addr), acceptsMethod, key)
	}
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		return fmt.Sprintf("node %s may still accept the key: %s", m.Name, status.Convert(err).Message())
	case err != nil && !slices.Contains(stopped, m.Name):
		return fmt.Sprintf("node %s does not answer; if its process is not running, add --stopped %[1]s", m.Name)
	case err == nil && accepts:
		return fmt.Sprintf("node %s still accepts the key", m.Name)
	}
	return ""
}
