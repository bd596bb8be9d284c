// Package demo tells a short story on a running local cluster, as an ordinary client: a share, a
// revocation, and the new-enemy problem that tokens prevent.
package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const schema = `definition user {}
definition folder {
  relation viewer: user
}
definition doc {
  relation parent: folder
  permission view = parent->viewer
}`

const (
	east   = "us-east-1"
	europe = "eu-west-1"
	asia   = "asia-east-1"
	// lag is how far the story makes one node fall behind.
	lag = 2 * time.Second
)

// story keeps the first error, after which its steps do nothing.
type story struct {
	ctx   context.Context
	out   io.Writer
	nodes map[string]*grpc.ClientConn
	err   error
}

// Run tells the story on a cluster of five regions. It fails if an answer is not the one that it explains.
func Run(ctx context.Context, cluster *local.Cluster, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	s := &story{ctx: ctx, out: out, nodes: map[string]*grpc.ClientConn{}}
	for _, p := range cluster.Nodes {
		if p.Role != local.RoleNode {
			continue
		}
		conn, err := grpc.NewClient(p.API, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithPerRPCCredentials(wire.Bearer(cluster.Key)))
		if err != nil {
			return err
		}
		defer conn.Close()
		conn.Connect()
		s.nodes[p.Name] = conn
	}

	s.say("%d processes are serving. The schema:\n\n%s", len(cluster.Nodes), schema)
	_, s.err = v1.NewSchemaServiceClient(s.nodes[east]).WriteSchema(s.ctx, &v1.WriteSchemaRequest{Schema: schema})

	s.say("1. A share. Ana, in the US, files a plan and shares its folder with Bob, who is in Asia.")
	s.write(east, "write", "doc:plan#parent@folder:team")
	shared := s.write(east, "write", "folder:team#viewer@user:bob")
	s.check(asia, "doc:plan#view@user:bob", shared, true)

	s.say("2. A revocation. First, %s is made to lag %v behind the log. Then Ana removes Bob.", asia, lag)
	if s.err == nil {
		s.err = netem.Control{Addr: cluster.Netem, Key: cluster.Key}.Lag(ctx, asia, lag)
	}
	revoked := s.write(east, "delete", "folder:team#viewer@user:bob")
	s.check(europe, "doc:plan#view@user:bob", revoked, false)

	s.say("3. The new enemy. Ana files a secret in the same folder, and her application keeps the token with it.\n" +
		"   Bob asks the lagging node, which has heard of neither change. The token stops it answering from the past.")
	filed := s.write(east, "write", "doc:secret#parent@folder:team")
	s.check(asia, "doc:secret#view@user:bob", filed, false)
	s.check(asia, "doc:plan#view@user:bob", filed, false)
	return s.err
}

func (s *story) say(format string, args ...any) {
	if s.err == nil {
		fmt.Fprintf(s.out, "\n"+format+"\n\n", args...)
	}
}

func (s *story) report(node, verb, text string, start time.Time, result string) {
	fmt.Fprintf(s.out, "   %-12s %-7s %-31s %7.1f ms  %s\n", node, verb, text, time.Since(start).Seconds()*1000, result)
}

func (s *story) write(node, verb, text string) *v1.ZedToken {
	if s.err != nil {
		return nil
	}
	updates, err := wire.Updates([]tuple.Update{{Tuple: tuple.MustParse(text), Delete: verb == "delete"}})
	if s.err = err; err != nil {
		return nil
	}
	start := time.Now()
	reply, err := v1.NewPermissionsServiceClient(s.nodes[node]).WriteRelationships(s.ctx, &v1.WriteRelationshipsRequest{Updates: updates})
	if s.err = err; err != nil {
		return nil
	}
	s.report(node, verb, text, start, "token "+reply.WrittenAt.Token)
	return reply.WrittenAt
}

func (s *story) check(node, text string, token *v1.ZedToken, want bool) {
	if s.err != nil {
		return
	}
	start, t := time.Now(), tuple.MustParse(text)
	reply, err := v1.NewPermissionsServiceClient(s.nodes[node]).CheckPermission(s.ctx, &v1.CheckPermissionRequest{
		Resource: wire.Object(t.Resource), Permission: t.Relation, Subject: wire.Subject(t.Subject), Consistency: wire.AtLeast(token),
	})
	if s.err = err; err != nil {
		return
	}
	allowed, answer := reply.Permissionship == v1.CheckPermissionResponse_PERMISSIONSHIP_HAS_PERMISSION, "denied"
	if allowed {
		answer = "allowed"
	}
	s.report(node, "check", text, start, answer+", given that token")
	if allowed != want {
		s.err = fmt.Errorf("%s was %s on %s, which is wrong", text, answer, node)
	}
}
