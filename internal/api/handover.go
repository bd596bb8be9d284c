package api

import (
	"context"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/fault"
	"quillhouse.example/pemba/internal/mesh"
	"quillhouse.example/pemba/internal/token"
	"quillhouse.example/pemba/internal/tuple"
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
)

// handover is a call to check that reached a node which is behind the call's token.
type handover struct {
	Method   string
	Revision tuple.Revision
	Client   string
	Request  []byte
}

// helpers remembers which peers are worth handing calls to.
type helpers struct {
	next     atomic.Uint32
	helpedAt atomic.Pointer[time.Time]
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
func (s *Server) handOver(ctx context.Context, method string, req checkCall, resp proto.Message) bool {
	fresh := req.GetConsistency().GetAtLeastAsFresh()
	if fresh == nil {
		return false
	}
	revision, err := token.Decode(s.Replica.Cluster(), fresh.GetToken())
	routes := s.Replica.Routes()
	peers := routes.Region()
	if err != nil || revision <= s.Replica.Head().Revision || len(peers) < 2 {
		return false
	}
	if last := s.helpers.helpedAt.Load(); (last == nil || time.Since(*last) > laggingFor) && s.reaches(ctx, revision) {
		return false
	}
	call := handover{Method: method, Revision: revision, Client: s.clientOf(ctx)}
	if call.Request, err = req.MarshalVT(); err != nil {
		return false
	}
	for range min(handoverPeers, len(peers)-1) {
		peer := peers[int(s.helpers.next.Add(1))%len(peers)]
		if peer.Name == routes.Self.Name {
			peer = peers[int(s.helpers.next.Add(1))%len(peers)]
		}
		bounded, cancel := context.WithTimeout(ctx, handoverTimeout)
		reply, err := mesh.Call[handover, []byte](bounded, s.Endpoint, peer.Addr, handoverMethod, call)
		cancel()
		if err == nil && proto.Unmarshal(reply, resp) == nil {
			now := time.Now()
			s.helpers.helpedAt.Store(&now)
			return true
		}
		if revision <= s.Replica.Head().Revision {
			break
		}
	}
	return false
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
	if !s.reaches(ctx, h.Revision) {
		return nil, fault.Unavailable("this node has not reached the token either")
	}
	ctx = context.WithValue(ctx, handedOver{}, h.Client)
	if h.Method == v1.PermissionsService_CheckBulkPermissions_FullMethodName {
		return relay(ctx, h.Request, new(v1.CheckBulkPermissionsRequest), s.CheckBulkPermissions)
	}
	return relay(ctx, h.Request, new(v1.CheckPermissionRequest), s.CheckPermission)
}

func relay[Request, Response proto.Message](
	ctx context.Context, message []byte, req Request, handler func(context.Context, Request) (Response, error),
) ([]byte, error) {
	if err := proto.Unmarshal(message, req); err != nil {
		return nil, err
	}
	resp, err := handler(ctx, req)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(resp)
}
