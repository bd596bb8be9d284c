package api_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestAReadThatFindsNoRoomWaitsForIt(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		fill(t, cluster.Nodes[0], budget.Reads, 0)
		began := time.Now()
		_, err := drain(c.ReadRelationships(t.Context(), &v1.ReadRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{ResourceType: "doc"}}))
		if waited := time.Since(began); err != nil && waited < 2*time.Second {
			t.Errorf("the read was refused after %v: %v", waited, err)
		}
	})
}

func TestCallsThatWaitToBeginAreServedOnceThereIsRoom(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		node, rows := cluster.Nodes[0], numbered("doc:%d#viewer@user:ana", 300)
		client, _ := node.Node.API.Identify("Bearer " + testcluster.Key)
		read := func(http2 bool) func() error {
			return func() error {
				if status, _ := webOf(t, node, http2).post("/v1/relationships/read", strings.NewReader(`{"relationshipFilter": {"resourceType": "doc"}}`)); status != http.StatusOK {
					return errors.New(http.StatusText(status))
				}
				return nil
			}
		}
		write := func(rows []string) func() error {
			return func() error {
				_, err := c.WriteRelationships(t.Context(), &v1.WriteRelationshipsRequest{Updates: must.Get(wire.Updates(testcluster.Touch(rows...)))})
				return err
			}
		}
		for _, test := range []struct {
			name string
			kind budget.Kind
			call func() error
		}{
			{"a small write", budget.Writes, write(rows[:1])}, {"a large write", budget.Writes, write(rows)},
			{"a read over HTTP/1.1", budget.Reads, read(false)}, {"a read over HTTP/2", budget.Reads, read(true)},
		} {
			others := node.Node.Budget.Open(client, test.kind)
			for others.Spare(1<<10) == nil {
				continue
			}
			began := time.Now()
			if err := test.call(); err == nil || time.Since(began) < 2*time.Second {
				t.Errorf("with no room, %s gave %v after %v", test.name, err, time.Since(began))
			}
			time.AfterFunc(time.Second, others.Close)
			if err := test.call(); err != nil {
				t.Errorf("with room after a second, %s gave %v", test.name, err)
			}
			others.Close()
		}
	})
}
