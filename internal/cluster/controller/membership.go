package controller

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// farewell is how long a node that has left goes on answering, for the nodes and clients that still send to it.
	farewell = 10 * time.Second
	// maxBackoff bounds the random pause after losing a race to change the placement.
	maxBackoff = 8 * time.Second
)

// ErrLeft is the result of Run on a node that has been removed from the cluster.
var ErrLeft = errors.New("this node has left the cluster; to add it again, start it with --rejoin")

// stayEnrolled keeps the placement's entry for this node true: it adds a new node, records new addresses,
// and brings back a node that was taken for dead.
func (s *Controller) stayEnrolled(ctx context.Context) error {
	var routes *replica.Routes
	for listed := false; ; {
		var err error
		if routes, err = s.replica.AwaitRoutes(ctx, routes); err != nil {
			return err
		}
		if s.describes(routes) {
			// While the node replays the log, the entry may be that of an earlier node of the same name.
			listed = listed || s.replica.Fresh()
			continue
		}
		err = s.edit(ctx, func(routes *replica.Routes) (*placement.Placement, error) { return s.enrol(ctx, routes, listed) })
		if errors.Is(err, ErrLeft) && listed {
			s.logger.Info("this node has left the cluster, and will stop", "in", farewell)
			pause.For(ctx, farewell)
		}
		if err != nil {
			return err
		}
		listed = true
	}
}

// describes reports whether the placement has this node as it is.
func (s *Controller) describes(routes *replica.Routes) bool {
	if routes.Placement == nil {
		return false
	}
	self, m := s.config.Self, routes.Placement.Member(s.config.Self.Name)
	return m != nil && m.Region == self.Region && m.Addr == self.Addr && m.API == self.API &&
		!m.State.IsGivenUp()
}

// enrol returns the placement with this node in it, or nil if it is in it already.
func (s *Controller) enrol(ctx context.Context, routes *replica.Routes, listed bool) (*placement.Placement, error) {
	self := s.config.Self
	switch old := routes.Placement.Member(self.Name); {
	case s.describes(routes):
		return nil, nil
	case old == nil:
		enrolled, err := s.replica.Enrolled(ctx)
		if err != nil {
			return nil, err
		}
		if listed || (enrolled && !s.config.Rejoin) {
			return nil, ErrLeft
		}
	case old.Addr != self.Addr && (listed || s.answersElsewhere(ctx, old)):
		return nil, fmt.Errorf("another node named %q is running at %s: stop it, or choose another name", self.Name, old.Addr)
	}
	s.logger.Info("entering this node in the placement")
	return routes.Placement.Join(self)
}

// answersElsewhere reports whether a process other than this one answers as the member.
func (s *Controller) answersElsewhere(ctx context.Context, m *placement.Member) bool {
	r, _ := s.ask(ctx, new(*m), nil)
	return r != nil && r.Addr != s.config.Self.Addr
}

// edit applies a change to the log's current placement, again if another change comes first, until the context
// ends or the change refuses. A change that returns no placement has nothing to do.
func (s *Controller) edit(ctx context.Context, change func(*replica.Routes) (*placement.Placement, error)) error {
	for backoff := 50 * time.Millisecond; ; backoff = min(2*backoff, maxBackoff) {
		err := s.sync(ctx)
		if err == nil {
			routes := s.replica.Routes()
			next, refusal := change(routes)
			if next == nil || refusal != nil {
				return refusal
			}
			if err = s.propose(ctx, routes, next); err == nil {
				return nil
			}
		}
		if !pause.For(ctx, rand.N(backoff)) {
			return fmt.Errorf("change the placement: %w", errors.Join(err, ctx.Err()))
		}
	}
}

// sync waits until this node has the log's current placement.
func (s *Controller) sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	_, err := s.replica.Sync(ctx)
	return err
}

// propose commits a placement in place of that of the routes, and waits until this node has it.
func (s *Controller) propose(ctx context.Context, routes *replica.Routes, next *placement.Placement) error {
	// The routes change before the head does, so they are still current at a head that was read before them.
	readAt := max(s.replica.Head().Revision, routes.Revision)
	if s.replica.Routes().Revision != routes.Revision {
		return change.ErrConflict
	}
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	revision, err := s.replica.ProposePlacement(ctx, next, readAt)
	if err == nil {
		_, err = s.replica.Await(ctx, revision)
	}
	return err
}
