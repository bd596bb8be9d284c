package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// listing is a streamed read of one snapshot: of the relationships that match filter or, if subject is set,
// of the documents that it may view. Unless it ends in an error, it must be complete.
type listing struct {
	call
	at      *v1.ZedToken
	filter  tuple.Filter
	subject tuple.Subject
	rows    []string
}

func (w *world) listSomething(random *rand.Rand, client *testcluster.Client) {
	op := &listing{at: w.record.token(random, 20), filter: tuple.Filter{ResourceType: pick(random, "group", "folder")}}
	if random.IntN(2) == 0 {
		op.subject.Object = tuple.Object{Type: "user", ID: pick(random, "2", "3", "4")} // The others view all that is imported.
	}
	w.list(op, client)
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	w.record.listings = append(w.record.listings, op)
}

func (w *world) list(op *listing, client *testcluster.Client) {
	w.timed(&op.call, client, callTimeout, func(ctx context.Context) (_ *v1.ZedToken, err error) {
		if op.subject.ID != "" {
			stream, openErr := client.LookupResources(ctx, &v1.LookupResourcesRequest{
				Consistency: wire.Exactly(op.at), ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(op.subject),
			})
			op.rows, err = drain(stream, openErr, (*v1.LookupResourcesResponse).GetResourceObjectId)
			return op.at, err
		}
		stream, openErr := client.ReadRelationships(ctx, &v1.ReadRelationshipsRequest{Consistency: wire.Exactly(op.at), RelationshipFilter: filterOf(&op.filter)})
		op.rows, err = drain(stream, openErr, func(row *v1.ReadRelationshipsResponse) string {
			t, err := wire.TupleOf(row.GetRelationship())
			return fmt.Sprint(t, err)
		})
		return op.at, err
	})
}

func drain[Row any](stream grpc.ServerStreamingClient[Row], err error, text func(*Row) string) (rows []string, _ error) {
	for err == nil {
		var row *Row
		if row, err = stream.Recv(); err == nil {
			rows = append(rows, text(row))
		}
	}
	if errors.Is(err, io.EOF) {
		return rows, nil
	}
	return rows, err
}

func (t *truth) verifyListing(op *listing) {
	at := op.revision()
	var want []string
	if op.subject.ID == "" {
		for _, found := range t.history.Tuples(at, t.records[at].Time) {
			if op.filter.Matches(found.Key) {
				want = append(want, fmt.Sprint(found, nil))
			}
		}
	}
	for id := 0; op.subject.ID != "" && id < objects+loadsPerSeed*docsPerLoad; id++ {
		doc := tuple.Object{Type: "doc", ID: fmt.Sprint(id)}
		if loaded := id - objects; loaded >= 0 {
			doc = loadedDoc(1+loaded/docsPerLoad, loaded%docsPerLoad)
		}
		if result, _ := t.history.At(at, t.records[at].Time).Check(reference.Query{Resource: doc, Permission: "view", Subject: op.subject}); result.Answer == reference.Yes {
			want = append(want, doc.ID)
		}
	}
	if op.err != nil || !slices.Equal(slices.Sorted(slices.Values(op.rows)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("P3, P6: at %s, %s listed %q (%v) for %+v %v at revision %d, not %q", t.clock(op.sent), op.node, op.rows, op.err, op.filter, op.subject, at, want)
	}
}

// verifyContent requires a node to hold exactly the relationships of a snapshot. Of an import, it reads a sample.
func (t *truth) verifyContent(p *testcluster.Process, token *v1.ZedToken) {
	client := p.Client()
	for _, filter := range []tuple.Filter{
		{ResourceType: "receipt"}, {ResourceType: "group"}, {ResourceType: "folder"},
		{ResourceType: "doc", ResourceIDPrefix: "1"}, {ResourceType: "doc", ResourceIDPrefix: "imported49"},
		{ResourceType: "doc", ResourceIDPrefix: "loaded"},
	} {
		op := &listing{at: token, filter: filter}
		t.list(op, client)
		t.verifyListing(op)
	}
}
