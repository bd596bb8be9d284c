package simulated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// listing is the answer of a lookup: the answer for each id that it lists, or excepts from a wildcard.
type listing map[string]reference.Answer

func (l listing) answer(id string) reference.Answer {
	if answer, listed := l[id]; listed {
		return answer
	}
	return l[tuple.Wildcard]
}

// pager reads lookups a page at a time, each from the next node.
type pager struct {
	clients []*testcluster.Client
	at      *v1.Consistency
	limit   uint32
}

func newPager(cluster *testcluster.Cluster, limit uint32) pager {
	p := pager{limit: limit}
	for _, node := range cluster.Nodes {
		p.clients = append(p.clients, node.Client())
	}
	return p
}

// readPages calls visit, which returns the message's id, until a page is short. It refuses a repeated id.
func readPages[T any, P interface {
	*T
	GetAfterResultCursor() *v1.Cursor
}](p pager, open func(*testcluster.Client, *v1.Cursor) (grpc.ServerStreamingClient[T], error), visit func(P) string) error {
	var cursor *v1.Cursor
	seen := map[string]bool{}
	for page := 0; ; page++ {
		stream, err := open(p.clients[page%len(p.clients)], cursor)
		before := len(seen)
		for err == nil {
			var message P
			if message, err = stream.Recv(); err == nil {
				id := visit(message)
				if seen[id] {
					return fmt.Errorf("%s is listed twice", id)
				}
				seen[id], cursor = true, message.GetAfterResultCursor()
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		if p.limit == 0 || len(seen)-before < int(p.limit) {
			return nil
		}
	}
}

func answerOf(p v1.LookupPermissionship) reference.Answer {
	if p == v1.LookupPermissionship_LOOKUP_PERMISSIONSHIP_HAS_PERMISSION {
		return reference.Yes
	}
	return reference.Conditional
}

func (p pager) resources(ctx context.Context, q reference.Query, arguments *structpb.Struct) (listing, error) {
	found := listing{}
	return found, readPages(p, func(c *testcluster.Client, cursor *v1.Cursor) (grpc.ServerStreamingClient[v1.LookupResourcesResponse], error) {
		return c.LookupResources(ctx, &v1.LookupResourcesRequest{
			Consistency: p.at, ResourceObjectType: q.Resource.Type, Permission: q.Permission, Subject: wire.Subject(q.Subject),
			Context: arguments, OptionalLimit: p.limit, OptionalCursor: cursor,
		})
	}, func(m *v1.LookupResourcesResponse) string {
		found[m.ResourceObjectId] = answerOf(m.Permissionship)
		return m.ResourceObjectId
	})
}

func (p pager) subjects(ctx context.Context, q reference.Query, arguments *structpb.Struct) (listing, error) {
	found := listing{}
	return found, readPages(p, func(c *testcluster.Client, cursor *v1.Cursor) (grpc.ServerStreamingClient[v1.LookupSubjectsResponse], error) {
		return c.LookupSubjects(ctx, &v1.LookupSubjectsRequest{
			Consistency: p.at, Resource: wire.Object(q.Resource), Permission: q.Permission, Context: arguments,
			SubjectObjectType: q.Subject.Type, OptionalSubjectRelation: q.Subject.Relation, OptionalConcreteLimit: p.limit, OptionalCursor: cursor,
		})
	}, func(m *v1.LookupSubjectsResponse) string {
		for _, excluded := range m.ExcludedSubjects {
			if found[excluded.SubjectObjectId] = answerOf(excluded.Permissionship); found[excluded.SubjectObjectId] == reference.Yes {
				found[excluded.SubjectObjectId] = reference.No
			}
		}
		found[m.Subject.SubjectObjectId] = answerOf(m.Subject.Permissionship)
		return m.Subject.SubjectObjectId
	})
}

// verify runs both lookups around a query, and compares what they say of every known id with the reference.
func (p pager) verify(ctx context.Context, oracle reference.Evaluator, known []tuple.Tuple, q reference.Query) error {
	arguments, err := structpb.NewStruct(q.Context)
	if err != nil {
		return err
	}
	ids := map[string]reference.Answer{q.Resource.ID: 0, q.Subject.ID: 0, "nobody": 0} // The last has the wildcard's answer.
	for _, t := range known {
		ids[t.Resource.ID], ids[t.Subject.ID] = 0, 0
	}
	compare := func(found listing, failure error, varied *string) error {
		defer func(original string) { *varied = original }(*varied)
		maps.Copy(ids, found)
		delete(ids, tuple.Wildcard)
		for *varied = range ids {
			want, err := oracle.Check(q)
			switch {
			case err != nil && failure != nil && status.Code(err) == status.Code(failure):
				return nil
			case err == nil && failure == nil && found.answer(*varied) != want.Answer:
				return fmt.Errorf("%v is %v, but the lookup gives %v", q, want.Answer, found)
			}
		}
		return failure
	}
	found, err := p.resources(ctx, q, arguments)
	if err := compare(found, err, &q.Resource.ID); err != nil {
		return fmt.Errorf("LookupResources: %w", err)
	}
	found, err = p.subjects(ctx, q, arguments)
	return compare(found, err, &q.Subject.ID)
}

func TestConformanceThroughLookups(t *testing.T) {
	scenarios := scenario.Conformance(t)
	onEachShape(t, aloneAndSharded(), func(t *testing.T, cluster *testcluster.Cluster) {
		p := newPager(cluster, 0)
		for _, s := range scenarios {
			oracle, err := s.Evaluator(tuple.TimeOf(time.Now()))
			if err != nil {
				t.Fatal(err)
			}
			p.clients[0].MustWriteSchema(s.Schema)
			p.at = wire.AtLeast(p.clients[0].MustWrite(distinct(s.Updates())))
			for i, a := range s.Assertions {
				p.limit = uint32(i % 3)
				if err := p.verify(t.Context(), oracle, s.Tuples, a.Query); err != nil {
					t.Errorf("%s, line %d: %v", s.Name, a.Line, err)
				}
			}
			removeAll(p.clients[0], s.Updates())
		}
	})
}

// Each case is looked up at an old snapshot, after later writes have changed and then removed it.
func TestLookupsAgreeWithTheReference(t *testing.T) {
	onEachShape(t, aloneAndSharded(), func(t *testing.T, cluster *testcluster.Cluster) {
		p, now := newPager(cluster, 0), tuple.TimeOf(time.Now())
		for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 56} { // In the last, only the wildcard's check fails.
			c := randomcase.Generate(seed, randomcase.Options{Now: now, Steps: 4})
			var tokens []*v1.ZedToken
			var written []tuple.Update
			for _, step := range c.Steps {
				if written = append(written, step.Updates...); step.Schema != nil {
					tokens = append(tokens, cluster.Nodes[0].MustStoreSchema(step.Schema.Text))
				} else {
					tokens = append(tokens, p.clients[0].MustWrite(step.Updates))
				}
			}
			removeAll(p.clients[0], written)
			history := c.History()
			for i, q := range c.Queries[:30] {
				steps := tuple.Revision(2 + i%(len(tokens)-1))
				p.at, p.limit = wire.Exactly(tokens[steps-1]), uint32(i%3)
				if err := p.verify(t.Context(), history.At(steps, now), history.Tuples(steps, 0), q); err != nil {
					t.Fatalf("%v: %v\n%s", q, err, c.Describe(int(steps)))
				}
			}
		}
	})
}

func TestLongLookupsFollowRevocationsAcrossNodes(t *testing.T) {
	const n = 3000
	simulate(t, testcluster.Options{Nodes: 4}, func(t *testing.T, cluster *testcluster.Cluster) {
		p := newPager(cluster, 700)
		writer := p.clients[0]
		writer.MustWriteSchema(randomcase.Shapes()[0].Steps[0].Schema.Text)
		texts := []string{"folder:f#viewer@group:a#member", "folder:f#viewer@group:b#member", "folder:f#banned@user:u7"}
		for i := range n {
			texts = append(texts, fmt.Sprint("group:a#member@user:u", i), fmt.Sprint("group:b#member@user:u", i+n/2),
				fmt.Sprintf("doc:d%d#parent@folder:f", i), fmt.Sprintf("doc:d%d#viewer@user:u1", i+n/2))
		}
		for batch := range slices.Chunk(testcluster.Touch(texts...), maxUpdates) {
			p.at = wire.AtLeast(writer.MustWrite(batch))
		}
		q, err := scenario.ParseQuery("doc:d0#view@user:u1")
		if err != nil {
			t.Fatal(err)
		}
		if found, err := p.subjects(t.Context(), q, nil); err != nil || len(found) != n+n/2-1 {
			t.Errorf("got %d subjects, %v; want %d", len(found), err, n+n/2-1)
		}

		request := &v1.LookupResourcesRequest{ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(q.Subject), OptionalLimit: p.limit}
		found, banned := map[string]bool{}, false
		err = readPages(p, func(c *testcluster.Client, cursor *v1.Cursor) (grpc.ServerStreamingClient[v1.LookupResourcesResponse], error) {
			if request.Consistency, request.OptionalCursor = wire.Latest(), cursor; cursor != nil && !banned {
				writer.MustWrite(testcluster.Touch("folder:f#banned@user:u1"))
				banned = true
			}
			return c.LookupResources(t.Context(), request)
		}, func(m *v1.LookupResourcesResponse) string {
			found[m.ResourceObjectId] = banned
			return m.ResourceObjectId
		})
		if err != nil {
			t.Fatal(err)
		}
		for i := range n + n/2 {
			if afterBan, listed := found[fmt.Sprint("d", i)]; i < n/2 && afterBan || i >= n/2 && !listed {
				t.Fatalf("d%d is listed: %t, and after the ban: %t; the ban takes away those below d%d", i, listed, afterBan, n/2)
			}
			delete(found, fmt.Sprint("d", i))
		}
		if len(found) > 0 || !banned {
			t.Errorf("it also lists %v, and the ban was made: %t", found, banned)
		}

		request.Permission = "reach"
		stream, err := writer.LookupResources(t.Context(), request)
		if err == nil {
			_, err = stream.Recv()
		}
		if status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a cursor from another query gave %v; want FAILED_PRECONDITION", err)
		}
	})
}
