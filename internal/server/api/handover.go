package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	handoverMethod = "api.handover"
	// A token is usually only just ahead, so a node waits for it this long before it asks a peer.
	// A node that a peer has helped within impatientFor does not wait, and one that it has helped within laggingFor still lags.
	tokenPatience            = time.Millisecond
	impatientFor, laggingFor = 10 * time.Second, time.Second
	// At most handoverPeers are tried, each for at most handoverTimeout.
	handoverPeers   = 3
	handoverTimeout = 50 * time.Millisecond
	// A record may be late in the whole region, and still reach the peer long before the node that lags. So the peer waits
	// peerPatience for it. It waits only tokenPatience if it lags itself, or if maxPatientCalls wait there already.
	peerPatience    = 40 * time.Millisecond
	maxPatientCalls = 32
	// A peer may be stalled, or lag too. So a call of up to maxHedgedChecks also goes to the next peer after hedgeAfter.
	// Only hedgesPerSecond do, since peers that are merely overloaded must not get three times the calls.
	hedgeAfter                  = 3 * time.Millisecond
	maxHedgedChecks             = 64
	hedgesPerSecond, hedgeBurst = 200, 32
	// When all have refused and none has helped for refusedFor, the whole region is probably behind,
	// and none is asked for as long again.
	refusedFor = 50 * time.Millisecond
)

// handover is a call to check that reached a node which is behind the call's token.
type handover struct {
	Method   string
	Revision tuple.Revision
	Client   string
	Request  []byte
	Enclosed check.Enclosure
	Assumed  []tuple.Key `cbor:",omitempty"`
}

// helpers remembers which peers are worth handing calls to.
type helpers struct {
	next                atomic.Uint32
	helpedAt, refusedAt atomic.Pointer[time.Time]
	hedges              *rate.Limiter
}

func newHelpers() *helpers { return &helpers{hedges: rate.NewLimiter(hedgesPerSecond, hedgeBurst)} }

// handOver has a peer in the region answer a call whose token this node has not reached. It reports
// false if the node reaches it first, or no peer can; the caller then answers or waits.
func (s *checkService) handOver(ctx context.Context, method string, req checkCall, checks []check.Request, resp proto.Message) bool {
	fresh := req.GetConsistency().GetAtLeastAsFresh()
	if fresh == nil || req.GetWithTracing() { // Traces may be far larger than their request, and would outlast handoverTimeout.
		return false
	}
	at, err := s.newestStampOf(fresh) // The peer judges any others.
	revision, routes := at.Revision, s.Replica.Routes()
	if err != nil || revision <= s.Replica.Head().Revision || len(routes.Region()) < 2 || len(checks) == 0 {
		return false
	}
	if head := s.Replica.Head(); assumedIn(ctx) != nil && (revision <= head.Revision || checkAssumed(ctx, head.Schema) != nil) {
		return false
	}
	if checkSubjects(reachOf(ctx, s.Replica.Head().Schema), checks, requestSubject) != nil { // A peer does not know the key.
		return false
	}
	if within(&s.helpers.refusedAt, refusedFor) || (!within(&s.helpers.helpedAt, impatientFor) && s.reaches(ctx, revision, tokenPatience)) {
		return false
	}
	call := handover{Method: method, Revision: revision, Client: callerOf(ctx).keyName, Enclosed: s.Checker.Enclose(checks), Assumed: assumedIn(ctx)}
	if call.Request, err = req.MarshalVT(); err != nil {
		return false
	}
	switch reply, ok := s.askPeers(ctx, s.helpersFor(routes, checks[0].Resource), &call, len(checks) <= maxHedgedChecks); {
	case ok && proto.Unmarshal(reply, resp) == nil:
		s.helpers.helpedAt.Store(new(time.Now()))
		return true
	case ctx.Err() == nil && revision > s.Replica.Head().Revision && !within(&s.helpers.helpedAt, refusedFor):
		s.helpers.refusedAt.Store(new(time.Now()))
	}
	return false
}

// askPeers returns the first answer to a call. It gives up when every peer has failed, or this node has reached the token itself.
func (s *checkService) askPeers(ctx context.Context, peers []*placement.Member, call *handover, mayHedge bool) (_ []byte, ok bool) {
	type response struct {
		reply []byte
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses, open, askedAt := make(chan response, len(peers)), 0, time.Time{}
	ask := func(peer *placement.Member) {
		bounded, cancel := context.WithTimeout(ctx, handoverTimeout)
		defer cancel()
		reply, err := mesh.Call[*handover, []byte](bounded, s.Endpoint, mesh.Named(peer.Name, peer.Addr), handoverMethod, call)
		responses <- response{reply, err}
	}
	ticks := time.NewTicker(tokenPatience)
	defer ticks.Stop()
	for open+len(peers) > 0 && call.Revision > s.Replica.Head().Revision {
		if len(peers) > 0 && (open == 0 || (mayHedge && time.Since(askedAt) >= hedgeAfter && s.helpers.hedges.Allow())) {
			go ask(peers[0])
			peers, open, askedAt = peers[1:], open+1, time.Now()
		}
		select {
		case r := <-responses:
			if open--; r.err == nil {
				return r.reply, true
			}
		case <-ticks.C:
		}
	}
	return nil, false
}

func within(last *atomic.Pointer[time.Time], d time.Duration) bool {
	t := last.Load()
	return t != nil && time.Since(*t) < d
}

// helpersFor returns the peers to try. An owner of the resource comes first, since it needs a round less than others.
func (s *checkService) helpersFor(routes *replica.Routes, resource tuple.Object) []*placement.Member {
	var helpers []*placement.Member
	add := func(m *placement.Member) {
		if m.Name != routes.Self.Name && !slices.Contains(helpers, m) {
			helpers = append(helpers, m)
		}
	}
	for _, owner := range routes.Owners(s.Replica.Cluster().Of(resource).Slot()) {
		if len(helpers) == 0 && s.Checker.Trusts(owner) {
			add(owner)
		}
	}
	peers, next := routes.Region(), int(s.helpers.next.Add(1))
	for i := 0; i < len(peers) && len(helpers) < handoverPeers; i++ {
		if peer := peers[(next+i)%len(peers)]; s.Checker.Trusts(peer) {
			add(peer)
		}
	}
	return helpers
}

// reaches reports whether the node has a revision, or gets it within some time.
func (s *checkService) reaches(ctx context.Context, revision tuple.Revision, patience time.Duration) bool {
	if revision <= s.Replica.Head().Revision {
		return true
	}
	bounded, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := s.Replica.Await(bounded, revision)
	return err == nil
}

// reachesForPeer is reaches for a call that a peer has handed over.
func (s *checkService) reachesForPeer(ctx context.Context, revision tuple.Revision) bool {
	defer s.patientCalls.Add(-1)
	if s.patientCalls.Add(1) > maxPatientCalls || within(&s.helpers.helpedAt, laggingFor) {
		return s.reaches(ctx, revision, tokenPatience)
	}
	return s.reaches(ctx, revision, peerPatience)
}

// takeOver answers a peer's call. It has the token's revision by then, so it hands nothing on.
func (s *checkService) takeOver(ctx context.Context, h handover) (reply []byte, err error) {
	defer fault.Contain(&err)
	if !s.reachesForPeer(ctx, h.Revision) {
		return nil, fault.Unavailable("this node has not reached the token either")
	}
	s.Checker.Accept(h.Enclosed)
	grant := s.Budget.Open(h.Client, budget.Checks)
	defer grant.Close()
	if err := grant.Spare(len(h.Assumed) * assumedBytes); err != nil {
		return nil, err
	}
	m := &method{gate: s.gate, Method: methods.Method{Traits: methods.InRestore | methods.LogsChecks}, name: h.Method, calls: &s.takenOver}
	c := m.newCall(s.assuming(budget.NewContext(ctx, grant), h.Assumed))
	c.handedOver = true
	err = c.serve(group{key: &auth.Key{Name: h.Client}}, func() (err error) {
		if h.Method == v1.PermissionsService_CheckBulkPermissions_FullMethodName {
			reply, err = relay(c.ctx, h.Request, new(v1.CheckBulkPermissionsRequest), s.CheckBulkPermissions)
		} else {
			reply, err = relay(c.ctx, h.Request, new(v1.CheckPermissionRequest), s.CheckPermission)
		}
		return err
	})
	return reply, err
}

type relayedCall interface {
	proto.Message
	checkCall
}

func relay[Request relayedCall, Response proto.Message](
	ctx context.Context, message []byte, req Request, handler func(context.Context, Request) (Response, error),
) ([]byte, error) {
	if err := budget.FromContext(ctx).Spare(budget.Copies*len(message) + budget.ValueBytes(message, req.ProtoReflect().Descriptor())); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(message, req); err != nil {
		return nil, err
	}
	if req.GetWithTracing() {
		return nil, fault.Unavailable("a call with tracing is answered by the node that it reached")
	}
	resp, err := handler(ctx, req)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(resp)
}
