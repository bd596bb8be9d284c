package nemesis

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// These faults are clients that ask too much. They may be refused, but every node must keep serving others.
const (
	// floodCallers is twice what a connection may have open. Each gives up after floodTimeout, and asks again.
	floodCallers = 8192
	floodTimeout = 250 * time.Millisecond

	stalledExports    = 500
	silentConnections = 1500

	largeWriters = 16

	// Each of floodConnections has as many writes open as it may. A writer that is refused asks again after floodPause.
	floodConnections = 6
	floodWriters     = 4096
	floodPause       = time.Second
)

// flood sends a node checks on one grpc-go connection, as fast as it can. That connection must then work again.
func flood(ctx context.Context, n *Nemesis) {
	conn := n.dial(n.strikeNode())
	if conn == nil {
		return
	}
	defer conn.Close()
	defer n.expectCalm(ctx)()
	flooding, stop := context.WithCancel(ctx)
	var callers sync.WaitGroup
	var wrong atomic.Pointer[error]
	for i := range floodCallers {
		callers.Go(func() {
			for flooding.Err() == nil {
				if err := checkNobody(ctx, conn, i, floodTimeout); !slices.Contains(overloadCodes, status.Code(err)) {
					wrong.Store(&err)
				}
			}
		})
	}
	n.hold(ctx, longLeast, longMost)
	stop()
	callers.Wait()
	if err := wrong.Load(); err != nil && ctx.Err() == nil {
		n.broken("a check in the flood failed with: %v", *err)
	}
	n.await(ctx, "answer on the flooded connection", func(ctx context.Context) error { return checkNobody(ctx, conn, 0, pollTimeout) })
}

var overloadCodes = []codes.Code{codes.OK, codes.Unavailable, codes.DeadlineExceeded}

// checkNobody asks about a user whom no relationship names, and fails unless the answer is no.
func checkNobody(ctx context.Context, conn *grpc.ClientConn, i int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := v1.NewPermissionsServiceClient(conn).CheckPermission(ctx, &v1.CheckPermissionRequest{
		Resource: wire.Object(tuple.Object{Type: "doc", ID: fmt.Sprint("flooded", i)}), Permission: "view",
		Subject: &v1.SubjectReference{Object: wire.Object(tuple.Object{Type: "user", ID: "nobody"})},
	})
	if err == nil && reply.GetPermissionship() != v1.CheckPermissionResponse_PERMISSIONSHIP_NO_PERMISSION {
		return fmt.Errorf("the answer is %v", reply.GetPermissionship())
	}
	return err
}

// hoard starts exports that it never reads, and opens connections that never show a key. A new caller must be served meanwhile.
func hoard(ctx context.Context, n *Nemesis) {
	node := n.strikeNode()
	hoarder, caller := n.dial(node, grpc.WithStaticStreamWindowSize(1<<16)), n.dial(node)
	if caller == nil {
		return
	}
	defer hoarder.Close()
	defer caller.Close()
	defer n.expectCalm(ctx)()
	for range stalledExports {
		_, _ = v1.NewPermissionsServiceClient(hoarder).ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{}) // It may be refused.
	}
	for range silentConnections {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", node.Addr); err == nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, http2.ClientPreface) // It may have been closed.
		}
	}
	n.hold(ctx, longLeast, longMost)
	if err := checkNobody(ctx, caller, 0, pollTimeout); err != nil && ctx.Err() == nil {
		n.broken("a new caller's check failed: %v", err)
	}
}

// largeWrites sends the largest legal write many times at once, spread over the nodes.
func largeWrites(ctx context.Context, n *Nemesis) {
	n.strike(n.all(local.RoleLog)...)
	defer n.expectCalm(ctx)()
	var writers sync.WaitGroup
	for range largeWriters {
		node := n.Target.Nodes[n.random.IntN(len(n.Target.Nodes))]
		writers.Go(func() { n.Writer.WriteLarge(ctx, node) })
	}
	writers.Wait()
	n.hold(ctx, longLeast, longMost)
}

// floodWrites keeps more small writes open than the nodes' doors have room for. The log must go on committing them.
func floodWrites(ctx context.Context, n *Nemesis) {
	n.strike(n.all(local.RoleLog)...)
	defer n.expectCalm(ctx)()
	flooding, stop := context.WithCancel(ctx)
	var writers sync.WaitGroup
	var saved atomic.Int64
	nodes := []*target.Node{n.apiOf(n.aNode()), n.apiOf(n.aNode())}
	for i := range floodConnections {
		node := nodes[i%len(nodes)]
		conn := n.dial(node)
		if conn == nil {
			break
		}
		defer conn.Close()
		for range floodWriters {
			writers.Go(func() {
				for flooding.Err() == nil {
					if n.Writer.WriteSmall(ctx, node, conn) == nil {
						saved.Add(1)
					} else {
						pause.For(flooding, floodPause)
					}
				}
			})
		}
	}
	n.hold(ctx, longLeast, longMost)
	stop()
	during := saved.Load()
	writers.Wait()
	if during == 0 && ctx.Err() == nil {
		n.broken("no write of the flood was saved while it lasted")
	}
}

func (n *Nemesis) strikeNode() *target.Node {
	p := n.aNode()
	n.strike(p)
	return n.apiOf(p)
}

// dial returns nil if the harness has failed.
func (n *Nemesis) dial(node *target.Node, options ...grpc.DialOption) (conn *grpc.ClientConn) {
	n.do(func() (err error) {
		conn, err = node.Dial(options...)
		return err
	})
	return conn
}

// expectCalm polls every node until the returned function judges that all kept serving, under the same leader.
func (n *Nemesis) expectCalm(ctx context.Context) (judge func()) {
	n.awaitSteadyLead(ctx)
	leader := n.leader.Name
	polling, stop := context.WithCancel(ctx)
	refused := make([]bool, len(n.Target.Nodes))
	var pollers sync.WaitGroup
	for i, node := range n.Target.Nodes {
		pollers.Go(func() {
			for pause.For(polling, pollEvery) {
				reply, _ := health.NewHealthClient(node.Conn()).Check(polling, &health.HealthCheckRequest{})
				refused[i] = refused[i] || reply.GetStatus() == health.HealthCheckResponse_NOT_SERVING
			}
		})
	}
	return func() {
		stop()
		pollers.Wait()
		for i, node := range n.Target.Nodes {
			if refused[i] {
				n.broken("%s stopped serving", node.Name)
			}
		}
		if after, err := n.surveyVoters(ctx); ctx.Err() == nil && (err != nil || after.Name != leader) {
			n.broken("%s lost the lead to %q: %v", leader, after.Name, err)
		}
	}
}
