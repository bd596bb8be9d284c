package cli

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/cli/archive"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func TestACommandWithoutTLSNamesTheFlagsIfItsNodeHangsUp(t *testing.T) {
	// That is all that a node with TLS does about plaintext.
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.(*net.TCPConn).CloseWrite()
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	for _, command := range []string{"status", "schema read"} {
		var out strings.Builder
		if Main(strings.Fields(command+" --key secret --endpoint "+listener.Addr().String()), &out, &out); !strings.Contains(out.String(), "If it uses TLS") {
			t.Errorf("pemba %s said %q", command, &out)
		}
	}
}

func TestACommandLeavesANodeThatFreezes(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster) {
		cluster.Nodes[0].Client().MustWriteSchema(testcluster.LedgerSchema)
		links := []*testcluster.Deafness{{Node: cluster.Nodes[0]}, {Node: cluster.Nodes[1]}}
		var nodes []grpc.ClientConnInterface
		for _, link := range links {
			flags := clientFlags{endpoint: "127.0.0.1:1", key: testcluster.Key}
			conn := must.Get(flags.dial(grpc.WithContextDialer(link.Dial)))
			defer conn.Close()
			if nodes = append(nodes, conn); link == links[0] { // As in a command, the other connects when it is first called.
				conn.Connect()
			}
		}
		time.Sleep(time.Second)
		links[0].On.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if _, err := new(archive.Storage).BackUpPart(ctx, nodes, filepath.Join(t.TempDir(), "backup"), loading.Backup{}, loading.Member{}, func(int) {}); err != nil {
			t.Error(err)
		}
	})
}
