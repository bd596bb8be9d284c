package replica_test

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

func TestEachEdgeComesOnceThoughItsOwnerIsLostBetweenPages(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 4, Cells: 2}, func(t *testing.T, c *testcluster.Cluster) {
		client, r := c.Nodes[0].Client(), c.Nodes[0].Node.Replica
		client.MustWriteSchema(`caveat padded(padding string) { padding != "" }
			definition user {}
			definition team { relation member: user | user:* | team#member with padded }`)
		// One team's subteams fill several pages, and the others' members and wildcards lie on every node.
		var big tuple.Object
		for i := 0; big.ID == "" || r.Routes().Serves(r.Cluster().Of(big).Slot()); i++ {
			big = tuple.Object{Type: "team", ID: fmt.Sprint("big", i)}
		}
		var rows []string
		for i := range 200 {
			rows = append(rows, fmt.Sprintf(`%v#member@team:%d#member[padded:{"padding":%q}]`, big, i, strings.Repeat("x", 2000)),
				fmt.Sprintf("team:%d#member@user:*", i), fmt.Sprintf("team:%d#member@user:+", i), fmt.Sprintf("team:%d#member@user:ana", i))
		}
		updates := testcluster.Touch(rows...)
		at := snapshotAt(t, c.Nodes[0], testcluster.Revision(client.MustWrite(updates)))
		client.MustWrite(testcluster.Delete(rows[1], fmt.Sprintf("%v#member@team:7#member", big)))
		want, got := map[list.Edge]int{}, map[list.Edge]int{}
		for i := range updates {
			if change, _ := list.ChangeOf(&updates[i], at.Plan, r.Cluster()); change.Kind.Walked {
				want[list.Edge{Kind: change.Kind, Resource: change.ResourceID, Subject: change.SubjectID, Payload: change.Payload}]++
			}
		}

		var mu sync.Mutex
		pages, member := 0, at.Plan.Type("team").Relation("member")
		kinds := []*plan.Kind{member.Kind("user", "", true), member.Kind("team", "member", false)}
		err := r.EachEdge(t.Context(), replica.EdgeQuery{Revision: at.Revision, Kinds: kinds}, func(edges []list.Edge) error {
			mu.Lock()
			defer mu.Unlock()
			isBig := false
			for _, e := range edges {
				got[e]++
				isBig = isBig || e.Kind == kinds[1]
			}
			if !isBig {
				return nil
			}
			pages++
			for _, p := range c.Nodes[1:] {
				if p.Cell == c.Nodes[0].Cell {
					c.Network.Cut(p.Name, c.Nodes[0].Name)
				}
			}
			return nil
		})
		if err != nil || pages < 3 || !maps.Equal(got, want) {
			t.Errorf("got %d edges, those of the big team in %d pages, and %v; want the %d of the snapshot, once each", len(got), pages, err, len(want))
		}
	})
}

func TestAnImportsEdgesAreItsOwnWhetherOwnersSendIDsOrNames(t *testing.T) {
	simulate(t, testcluster.Options{Nodes: 3, Cells: 1}, func(t *testing.T, c *testcluster.Cluster) {
		client, r := c.Nodes[0].Client(), c.Nodes[0].Node.Replica
		client.MustWriteSchema("definition user {}\ndefinition team { relation member: user | user:* | team#member }")
		client.MustWrite(testcluster.Touch("team:old#member@team:0#member", "team:0#member@team:old#member"))
		var rows []string
		for i := range 40 {
			rows = append(rows, fmt.Sprintf("team:%d#member@team:%d#member", i, i+1), fmt.Sprintf("team:%d#member@user:*", i), fmt.Sprintf("team:%d#member@user:ana", i))
		}
		updates, importer := testcluster.Touch(rows...), loading.Client{Conn: client.Conn}
		part := must.Get(importer.Stage(t.Context(), func(send func([]*v1.Relationship) error) error {
			var relationships []*v1.Relationship
			for _, u := range updates {
				relationships = append(relationships, must.Get(wire.Relationship(u.Tuple)))
			}
			return send(relationships)
		}))
		outcome := must.Get(importer.Commit(t.Context(), loading.Commit{Load: part, Parts: []loading.ID{part}}))
		at := snapshotAt(t, c.Nodes[0], testcluster.Revision(&v1.ZedToken{Token: outcome.WrittenAt}))
		client.MustWrite(testcluster.Delete(rows[0]))
		want := map[list.Edge]int{}
		for i := range updates {
			if change, _ := list.ChangeOf(&updates[i], at.Plan, r.Cluster()); change.Kind.Walked {
				want[list.Edge{Kind: change.Kind, Resource: change.ResourceID, Subject: change.SubjectID}]++
			}
		}
		member := at.Plan.Type("team").Relation("member")
		q := replica.EdgeQuery{Revision: at.Revision, Imported: true, Kinds: []*plan.Kind{member.Kind("user", "", true), member.Kind("team", "member", false)}}
		var mu sync.Mutex
		got := map[list.Edge]int{}
		err := r.EachEdge(t.Context(), q, func(edges []list.Edge) error {
			mu.Lock()
			defer mu.Unlock()
			for _, e := range edges {
				got[e]++
			}
			return nil
		})
		if err != nil || !maps.Equal(got, want) {
			t.Errorf("there are %d edges and %v; want %d", len(got), err, len(want))
		}
	})
}
