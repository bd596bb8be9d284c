package client_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// slowUplink takes writes at once, as a socket's buffer does, and passes them on at 250 kB/s.
type slowUplink struct {
	net.Conn
	queue chan []byte
}

func (c slowUplink) Write(data []byte) (int, error) {
	c.queue <- bytes.Clone(data)
	return len(data), nil
}

func (c slowUplink) pump(ctx context.Context) {
	for {
		select {
		case data := <-c.queue:
			select {
			case <-time.After(time.Duration(len(data)) * time.Second / 250_000):
				_, _ = c.Conn.Write(data) // The reader sees the failure.
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

var largeSchema = schema + "\n//" + strings.Repeat("x", 1<<20)

func TestLargeRequestsGetThroughASlowUplink(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 2}, func(t *testing.T, cluster *testcluster.Cluster, _ *client.Client) {
		c := connectBy(t, func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := cluster.Network.Host("client").Dial(ctx, strings.TrimSuffix(addr, ":1"))
			if err != nil {
				return nil, err
			}
			slow := slowUplink{conn, make(chan []byte, 1<<12)}
			go slow.pump(t.Context())
			return slow, nil
		}, cluster.Nodes[0].API+":1")
		time.Sleep(2 * time.Second)
		schemas := v1.NewSchemaServiceClient(c)
		if _, err := schemas.DiffSchema(t.Context(), &v1.DiffSchemaRequest{ComparisonSchema: largeSchema}); err != nil {
			t.Errorf("a read: %v", err)
		}
		if _, err := schemas.WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: largeSchema}); err != nil {
			t.Errorf("a write: %v", err)
		}
	})
}

func TestALargeWriteLeavesAFrozenNodeAsSoonAsASmallOne(t *testing.T) {
	simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster, c *client.Client) {
		cluster.Network.Cut(cluster.Nodes[0].Name, "client")
		defer cluster.Network.Heal(cluster.Nodes[0].Name, "client")
		began := time.Now()
		must.Get(v1.NewSchemaServiceClient(c).WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: largeSchema}))
		if took := time.Since(began); took < 2*time.Second || took > 6*time.Second { // It may try the node by each of two addresses.
			t.Errorf("it took %v of simulated time", took)
		}
	})
}
