package sim

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/metadata"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	lists "quillhouse.example/pemba/internal/protocol/listing"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// read is a cover, a filter, a list of grants or a check, which may assume relationships.
type read struct {
	call
	what        string
	consistency *v1.Consistency
	assumed     []tuple.Key
	// judge says what is wrong with the reply, given the reference at its snapshot.
	judge func(reference.Evaluator) string
}

const assumingKey = "sso"

// keyFile has a key that may assume relationships.
func (w *world) keyFile() string {
	path := filepath.Join(w.TempDir(), "keys")
	if err := os.WriteFile(path, []byte("sso read-only,assume "+assumingKey+"\n"), 0o600); err != nil {
		w.Fatal(err)
	}
	return path
}

func (w *world) readSomething(random *rand.Rand, client *testcluster.Client, _ string) {
	client = w.assumers[slices.Index(w.clients, client)]
	op := &read{consistency: w.randomConsistency(random)}
	for range pick(random, 0, 0, 1, 3) {
		op.assumed = append(op.assumed, randomTuple(random).Key)
	}
	q := reference.Query{Resource: doc(random.IntN(objects)), Permission: "view", Subject: user(random.IntN(objects))}
	send := pick(random, op.cover, op.filter, op.grants, op.check)
	w.timed(&op.call, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
		if len(op.assumed) > 0 {
			ctx = metadata.AppendToOutgoingContext(ctx, wire.AssumeHeader, wire.FormatAssumed(op.assumed), wire.PlainAssumeHeader, wire.FormatPlainAssumed(op.assumed))
		}
		return send(ctx, client, q)
	})
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	w.record.readings = append(w.record.readings, op)
}

func doc(id int) tuple.Object { return tuple.Object{Type: "doc", ID: fmt.Sprint(id)} }

func user(id int) tuple.Subject {
	return tuple.Subject{Object: tuple.Object{Type: "user", ID: fmt.Sprint(id)}}
}

func views(e reference.Evaluator, subject tuple.Subject, resource tuple.Object) bool {
	return must.Get(e.Check(reference.Query{Resource: resource, Permission: "view", Subject: subject})).Answer == reference.Yes
}

func (op *read) check(ctx context.Context, client *testcluster.Client, q reference.Query) (*v1.ZedToken, error) {
	result, token, err := client.Check(ctx, op.consistency, q)
	op.what, op.judge = fmt.Sprint("the check of ", q), func(e reference.Evaluator) string {
		if views(e, q.Subject, q.Resource) != (result.Answer == reference.Yes) {
			return fmt.Sprint("it gave ", result.Answer)
		}
		return ""
	}
	return token, err
}

func (op *read) filter(ctx context.Context, client *testcluster.Client, q reference.Query) (*v1.ZedToken, error) {
	request := &lists.FilterRequest{Consistency: op.consistency, ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(q.Subject)}
	for id := range objects {
		request.Ids = append(request.Ids, doc(id).ID)
	}
	reply, err := lists.NewListServiceClient(client.Conn).Filter(ctx, request)
	op.what, op.judge = fmt.Sprint("the filter for ", q.Subject), func(e reference.Evaluator) string {
		want := slices.DeleteFunc(request.Ids, func(id string) bool { return !views(e, q.Subject, tuple.Object{Type: "doc", ID: id}) })
		if !slices.Equal(reply.GetIds(), want) {
			return fmt.Sprintf("it gave %v, not %v", reply.GetIds(), want)
		}
		return ""
	}
	return reply.GetCheckedAt(), err
}

// cover is matched against the stored parents, since an application has no copy of those that are assumed.
func (op *read) cover(ctx context.Context, client *testcluster.Client, q reference.Query) (*v1.ZedToken, error) {
	stream, err := lists.NewListServiceClient(client.Conn).Cover(ctx, &lists.CoverRequest{
		Consistency: op.consistency, ResourceObjectType: "doc", Permission: "view", Subject: wire.Subject(q.Subject), Through: []string{"parent"},
	})
	var ids, except, folders []string
	var last *lists.CoverResponse
	_, err = drain(stream, err, func(part *lists.CoverResponse) string {
		last, ids, except = part, append(ids, part.GetIds()...), append(except, part.GetExceptIds()...)
		for _, through := range part.GetThrough() {
			folders = append(folders, through.GetIds()...)
		}
		return ""
	})
	op.what, op.judge = fmt.Sprint("the cover for ", q.Subject), func(e reference.Evaluator) string {
		for id := range objects {
			covered := slices.Contains(ids, doc(id).ID)
			for parent := range e.Source.(assuming).Source.Subjects(doc(id), "parent", tuple.Subject{}) {
				covered = covered || slices.Contains(folders, parent.Subject.ID)
			}
			covered = covered && !slices.Contains(except, doc(id).ID)
			if want := views(e, q.Subject, doc(id)); !last.GetLast() || covered != want && (want || last.GetExact()) {
				return fmt.Sprintf("it gave %v, those in the folders %v, except %v, which is wrong of %v", ids, folders, except, doc(id))
			}
		}
		return ""
	}
	return last.GetCoveredAt(), err
}

func (op *read) grants(ctx context.Context, client *testcluster.Client, q reference.Query) (*v1.ZedToken, error) {
	reply, err := lists.NewListServiceClient(client.Conn).Grants(ctx, &lists.GrantsRequest{
		Consistency: op.consistency, Resource: wire.Object(q.Resource), Permission: "view", ExpandGroups: true,
	})
	op.what, op.judge = fmt.Sprint("the grants of ", q.Resource), func(e reference.Evaluator) string {
		var gives []tuple.Key
		for _, grant := range reply.GetGrants() {
			listed := must.Get(wire.TupleOf(grant.GetRelationship()))
			if listed.ExpiredAt(e.Now) || !slices.Contains(slices.Collect(e.Source.Subjects(listed.Resource, listed.Relation, tuple.Subject{})), listed) {
				return fmt.Sprintf("it lists %v, which does not exist", listed)
			}
			if grant.GetEffect() == lists.Grant_EFFECT_GRANT {
				gives = append(gives, listed.Key)
			}
		}
		for id := range objects {
			q.Subject = user(id)
			if want := e.Grants(q); slices.ContainsFunc(want, func(k tuple.Key) bool { return !slices.Contains(gives, k) }) {
				return fmt.Sprintf("it lists %v, and not all of %v", gives, want)
			}
		}
		return ""
	}
	return reply.GetListedAt(), err
}

// assuming is a snapshot with some more relationships, each of which takes the place of a stored copy.
type assuming struct {
	reference.Source
	keys []tuple.Key
}

func (a assuming) Subjects(resource tuple.Object, relation string, subject tuple.Subject) iter.Seq[tuple.Tuple] {
	rows := slices.DeleteFunc(slices.Collect(a.Source.Subjects(resource, relation, subject)), func(t tuple.Tuple) bool { return slices.Contains(a.keys, t.Key) })
	for _, k := range a.keys {
		if k.Resource == resource && k.Relation == relation {
			rows = append(rows, tuple.Tuple{Key: k})
		}
	}
	return slices.Values(rows)
}

func (t *truth) verifyReadings() {
	for _, op := range t.record.readings {
		if refusal(op.err) {
			continue
		}
		broken := t.judgeSnapshot(&op.call, op.consistency)
		if broken == "" {
			at := op.revision()
			e := t.history.At(at, t.records[at].Time)
			e.Source = assuming{e.Source, op.assumed}
			broken = op.judge(e)
		}
		if broken != "" {
			t.Fatalf("%s: %s at %s from %s to %s with {%v}, assuming %v, at %v (%v)",
				broken, op.what, op.node, t.clock(op.sent), t.clock(op.done), op.consistency, op.assumed, op.token, op.err)
		}
	}
}
