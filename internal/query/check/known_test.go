package check_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func TestTheChecksOfALookupEndAtTheFoldersThatItHasPassed(t *testing.T) {
	const length = 300
	rows := []string{"folder:0#viewer@user:ana[invited]"}
	for i := range length {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d[open]", i+1, i))
	}
	testcluster.Simulate(t, walking(), func(t *testing.T, cluster *testcluster.Cluster) {
		c, engine := cluster.Nodes[0].Client(), cluster.Nodes[0].Node.Engine
		c.MustWriteSchema(`caveat invited(card bool) { card }
			caveat open(door bool) { door }
			definition user {}
			definition folder {
				relation parent: folder with open
				relation viewer: user with invited
				permission view = viewer + parent->view
			}`)
		stream := must.Get(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
			Consistency: wire.AtLeast(c.MustWrite(testcluster.Touch(rows...))), ResourceObjectType: "folder", Permission: "view",
			Subject: wire.Subject(tuple.MustParse(rows[0]).Subject),
		}))
		for i := range length + 1 {
			m, err := stream.Recv()
			want := []string{"card", "door"}[:min(i+1, 2)]
			if m.GetResourceObjectId() != fmt.Sprint(i) || !slices.Equal(m.GetPartialCaveatInfo().GetMissingRequiredContext(), want) {
				t.Fatalf("got %v, %v; want folder %d, which lacks %v", m, err, i, want)
			}
		}
		if _, err := stream.Recv(); !errors.Is(err, io.EOF) || engine.LongSteps() > 200*length {
			t.Errorf("it ended with %v, after %d steps", err, engine.LongSteps())
		}
	})
}

func TestALookupFromBeforeAChangeOfSchemaFetchesNoMoreThanItDid(t *testing.T) {
	const length, inherited = 60, "banned + parent->blocked"
	const schema = `definition user {}
		definition folder {
			relation parent: folder
			relation viewer: user
			relation banned: user
			permission open = viewer + parent->open
			permission blocked = ` + inherited + `
			permission view = open - blocked
		}`
	rows := []string{"folder:0#viewer@user:ana"}
	for i := range length {
		rows = append(rows, fmt.Sprintf("folder:%d#parent@folder:%d", i+1, i))
	}
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		c, engine := cluster.Nodes[0].Client(), cluster.Nodes[0].Node.Engine
		c.MustWriteSchema(schema)
		at := wire.Exactly(c.MustWrite(testcluster.Touch(rows...)))
		fetches := func() uint64 {
			time.Sleep(10 * time.Second)
			began := engine.Stats().Remote
			stream := must.Get(c.LookupResources(t.Context(), &v1.LookupResourcesRequest{
				Consistency: at, ResourceObjectType: "folder", Permission: "view", Subject: wire.Subject(tuple.MustParse(rows[0]).Subject),
			}))
			for range rows {
				must.Get(stream.Recv())
			}
			return engine.Stats().Remote - began
		}
		before := fetches()
		c.MustWriteSchema(strings.Replace(schema, inherited, "banned", 1))
		if after := fetches(); after > before+4*length {
			t.Errorf("after the change it fetched %d lists, and before it %d", after, before)
		}
	})
}
