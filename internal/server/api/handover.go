package api

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	handoverMethod = "api.handover"
	// A token is usually only just ahead, so a node waits for it this long before it asks a peer, and
	// so does the peer before it refuses. A node that a peer has helped within laggingFor does not wait.
	tokenPatience = time.Millisecond
	laggingFor    = time.Second
	// At most handoverPeers are tried, each for at most handoverTimeout.
	handoverPeers   = 3
	handoverTimeout = 50 * time.Millisecond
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
	// Assumed belongs to format.Level5. A node that would ignore it cannot reach a revision of that format.
	Assumed []tuple.Key `cbor:",omitempty"`
}

// helpers remembers which peers are worth handing calls to.
type helpers struct {
	next                atomic.Uint32
	helpedAt, refusedAt atomic.Pointer[time.Time]
}

// handedOver marks the context of a call from a peer, and holds the client's name.
type handedOver struct{}

// clientOf names the key that a call was made with.
func (s *Server) clientOf(ctx context.Context) string {
	if client, ok := ctx.Value(handedOver{}).(string); ok {
		return client
	}
	client, _ := s.Identify(authorizationOf(ctx))
	return client
}

// handOver has a peer in the region answer a call whose token this node has not reached. It reports
// false if the node reaches it first, or no peer can; the caller then answers or waits.
func (s *Server) handOver(ctx context.Context, method string, req checkCall, checks []check.Request, resp proto.Message) bool {
	fresh := req.GetConsistency().GetAtLeastAsFresh()
	if fresh == nil || req.GetWithTracing() { // Traces may be far larger than their request, and would outlast handoverTimeout.
		return false
	}
	at, err := s.newestStampOf(fresh) // The peer judges any others.
	revision, routes := at.Revision, s.Replica.Routes()
	if err != nil || revision <= s.Replica.Head().Revision || len(routes.Region()) < 2 || len(checks) == 0 {
		return false
	}
	if head := s.Replica.Head(); assumedIn(ctx) != nil && (head.Format < format.Level5 || revision <= head.Revision || checkAssumed(ctx, head.Schema) != nil) {
		return false
	}
	if checkSubjects(reachOf(ctx, s.Replica.Head().Schema), checks, requestSubject) != nil { // A peer does not know the key.
		return false
	}
	if within(&s.helpers.refusedAt, refusedFor) || (!within(&s.helpers.helpedAt, laggingFor) && s.reaches(ctx, revision)) {
		return false
	}
	call := handover{Method: method, Revision: revision, Client: s.clientOf(ctx), Enclosed: s.Checker.Enclose(checks), Assumed: assumedIn(ctx)}
	if call.Request, err = req.MarshalVT(); err != nil {
		return false
	}
	for _, peer := range s.helpersFor(routes, checks[0].Resource) {
		bounded, cancel := context.WithTimeout(ctx, handoverTimeout)
		reply, err := mesh.Call[handover, []byte](bounded, s.Endpoint, mesh.Named(peer.Name, peer.Addr), handoverMethod, call)
		cancel()
		if err == nil && proto.Unmarshal(reply, resp) == nil {
			s.helpers.helpedAt.Store(new(time.Now()))
			return true
		}
		if revision <= s.Replica.Head().Revision {
			return false
		}
	}
	if ctx.Err() == nil && !within(&s.helpers.helpedAt, refusedFor) {
		s.helpers.refusedAt.Store(new(time.Now()))
	}
	return false
}

func within(last *atomic.Pointer[time.Time], d time.Duration) bool {
	t := last.Load()
	return t != nil && time.Since(*t) < d
}

// helpersFor returns the peers to try. An owner of the resource comes first, since it needs a round less than others.
func (s *Server) helpersFor(routes *replica.Routes, resource tuple.Object) []*placement.Member {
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

// reaches reports whether the node has a revision, or gets it within tokenPatience.
func (s *Server) reaches(ctx context.Context, revision tuple.Revision) bool {
	if revision <= s.Replica.Head().Revision {
		return true
	}
	bounded, cancel := context.WithTimeout(ctx, tokenPatience)
	defer cancel()
	_, err := s.Replica.Await(bounded, revision)
	return err == nil
}

// takeOver answers a peer's call. It has the token's revision by then, so it hands nothing on.
func (s *Server) takeOver(ctx context.Context, h handover) (reply []byte, err error) {
	defer fault.Contain(&err)
	if !s.reaches(ctx, h.Revision) {
		return nil, fault.Unavailable("this node has not reached the token either")
	}
	s.Checker.Accept(h.Enclosed)
	grant := s.Budget.Open(h.Client, budget.Checks)
	defer grant.Close()
	ctx = budget.NewContext(context.WithValue(ctx, handedOver{}, h.Client), grant)
	if err := grant.Spare(len(h.Assumed) * assumedBytes); err != nil {
		return nil, err
	}
	ctx = s.assuming(ctx, h.Assumed)
	if h.Method == v1.PermissionsService_CheckBulkPermissions_FullMethodName {
		return relay(ctx, h.Request, new(v1.CheckBulkPermissionsRequest), s.CheckBulkPermissions)
	}
	return relay(ctx, h.Request, new(v1.CheckPermissionRequest), s.CheckPermission)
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
	if req.GetWithTracing() { // An earlier release hands these over too.
		return nil, fault.Unavailable("a call with tracing is answered by the node that it reached")
	}
	resp, err := handler(ctx, req)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(resp)
}
