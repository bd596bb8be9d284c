package simulated

import (
	"slices"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// maxUpdates is the most that one write may hold.
const maxUpdates = 1000

func TestConformance(t *testing.T) {
	scenarios := scenario.Conformance(t)
	onEachShape(t, aloneAndSharded(), func(t *testing.T, cluster *testcluster.Cluster) {
		writer, reader := cluster.Nodes[0].Client(), cluster.Nodes[len(cluster.Nodes)-1].Client()
		for _, s := range scenarios {
			token := writer.MustWriteSchema(s.Schema)
			updates := distinct(s.Updates())
			for batch := range slices.Chunk(updates, maxUpdates) {
				token = writer.MustWrite(batch)
			}
			checkAssertions(t, reader, wire.AtLeast(token), s)
			removeAll(writer, updates)
		}
	})
}

func checkAssertions(t *testing.T, client *testcluster.Client, at *v1.Consistency, s *scenario.Scenario) {
	bulk := &v1.CheckBulkPermissionsRequest{Consistency: at}
	for _, a := range s.Assertions {
		if got, _, err := client.Check(t.Context(), at, a.Query); err != nil || got.Answer != a.Want {
			t.Errorf("%s: %s is %v, %v; want %v", s.Name, a.Query, got, err, a.Want)
		}
		bulk.Items = append(bulk.Items, bulkItem(t, a.Query))
	}
	reply, err := client.CheckBulkPermissions(t.Context(), bulk)
	if err != nil || len(reply.Pairs) != len(s.Assertions) {
		t.Fatalf("%s: a bulk check of %d gave %d answers, %v", s.Name, len(s.Assertions), len(reply.GetPairs()), err)
	}
	for i, a := range s.Assertions {
		if pair := reply.Pairs[i]; pair.GetError() != nil || testcluster.ResultOf(pair.GetItem()).Answer != a.Want {
			t.Errorf("%s: in bulk, %s is %v; want %v", s.Name, a.Query, pair.Response, a.Want)
		}
	}
}

func bulkItem(t *testing.T, q reference.Query) *v1.CheckBulkPermissionsRequestItem {
	arguments, err := structpb.NewStruct(q.Context)
	if err != nil {
		t.Fatal(err)
	}
	return &v1.CheckBulkPermissionsRequestItem{
		Resource: wire.Object(q.Resource), Permission: q.Permission, Subject: wire.Subject(q.Subject), Context: arguments,
	}
}

// distinct keeps the first update of each relationship.
func distinct(updates []tuple.Update) []tuple.Update {
	seen := map[tuple.Key]bool{}
	return slices.DeleteFunc(updates, func(u tuple.Update) bool {
		defer func() { seen[u.Key] = true }()
		return seen[u.Key]
	})
}

// removeAll empties a cluster of its relationships and its schema, for the next case.
func removeAll(client *testcluster.Client, written []tuple.Update) {
	var deletes []tuple.Update
	for _, u := range written {
		if !u.Delete {
			deletes = append(deletes, tuple.Update{Tuple: u.Tuple, Delete: true})
		}
	}
	for batch := range slices.Chunk(distinct(deletes), maxUpdates) {
		client.MustWrite(batch)
	}
	client.MustWriteSchema("definition nothing {}")
}
