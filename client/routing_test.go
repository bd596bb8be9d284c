package client_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

func TestOnlyAKeyWithRouteAccessTellsAClientEveryOwner(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(keys, []byte("router route routing-secret\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	o := testcluster.Options{Nodes: 4, Cells: 1, Configure: func(c *node.Config) { c.Keys = must.Get(auth.NewKeyring(testcluster.Key, keys)) }}
	simulate(t, o, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		dial := grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			return cluster.Network.Host("client").Dial(ctx, strings.TrimSuffix(addr, ":1"))
		})
		for routingKey, refusal := range map[string]string{"routing-secret": "<nil>", testcluster.Key: "lacks the route access", "wrong": "invalid key"} {
			c := must.Get(client.New(client.Config{
				Endpoints: []string{cluster.Nodes[0].API + ":1"}, Key: testcluster.Key, RoutingKey: routingKey, Plaintext: true, DialOptions: []grpc.DialOption{dial},
			}))
			t.Cleanup(c.Close)
			time.Sleep(time.Second)
			missed := 0
			for doc := range docs {
				resource := tuple.Object{Type: "doc", ID: fmt.Sprint(doc)}
				before := cluster.AnsweredByOwnersOf(resource)
				must.Get(c.Check(t.Context(), view(doc)))
				if cluster.AnsweredByOwnersOf(resource) == before {
					missed++
				}
			}
			err := c.RoutingKeyRefusal()
			if !strings.Contains(fmt.Sprint(err), refusal) || (missed == 0) != (err == nil) {
				t.Errorf("with the routing key %q, %d first checks missed their owners: %v", routingKey, missed, err)
			}
		}
	})
}
