package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// startOtherClients adds those that make the calls which SpiceDB lacks.
func (w *world) startOtherClients(ctx context.Context, running *sync.WaitGroup) {
	for i, call := range []func(*rand.Rand, *testcluster.Client, string){
		w.changeSomething, w.useLease, w.useLease, w.writeAndUndo, w.readSomething, w.readSomething,
	} {
		random := rand.New(rand.NewPCG(w.seed, 1<<33+uint64(i)))
		running.Go(func() {
			for n := 0; pause.For(ctx, between(random, time.Millisecond, 600*time.Millisecond)); n++ {
				call(random, pick(random, w.clients...), fmt.Sprintf("receipt:%d-%d#owner@user:0", i, n))
			}
		})
	}
}

// changeSomething replaces a relation or deletes an object, if some permission holds.
func (w *world) changeSomething(random *rand.Rand, client *testcluster.Client, receipt string) {
	op, t := &write{updates: testcluster.Touch(receipt), required: new(randomQuery(random))}, randomTuple(random)
	request := &changing.ChangeRequest{Updates: must.Get(wire.Updates(op.updates))}
	if random.IntN(10) == 0 {
		op.clears = []tuple.Filter{{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID}, {SubjectType: t.Resource.Type, SubjectID: t.Resource.ID}}
		request.DeleteObjects = []*v1.ObjectReference{wire.Object(t.Resource)}
	} else {
		r := must.Get(wire.Relationship(t))
		op.updates, op.clears = append(op.updates, tuple.Update{Tuple: t}), []tuple.Filter{{ResourceType: t.Resource.Type, ResourceID: t.Resource.ID, Relation: t.Relation}}
		request.Replace = []*changing.Replacement{{Resource: r.Resource, Relation: r.Relation, Subjects: []*changing.NewSubject{
			{Object: r.Subject.Object, OptionalRelation: r.Subject.OptionalRelation, OptionalExpiresAt: r.OptionalExpiresAt},
		}}}
	}
	w.change(op, client, request)
}

func (w *world) change(op *write, client *testcluster.Client, request *changing.ChangeRequest) {
	q := op.required
	request.RequiredPermissions = []*v1.CheckBulkPermissionsRequestItem{{Resource: wire.Object(q.Resource), Permission: q.Permission, Subject: wire.Subject(q.Subject)}}
	w.send(op, client, callTimeout, func(ctx context.Context) (*v1.ZedToken, error) {
		reply, err := changing.NewChangeServiceClient(client.Conn).Change(ctx, request)
		return reply.GetWrittenAt(), err
	})
}

// useLease renews a short grant now and then, and otherwise makes a write that needs it. So one is waiting at the end of any outage.
func (w *world) useLease(random *rand.Rand, client *testcluster.Client, receipt string) {
	lease, op := tuple.MustParse("doc:leased#viewer@user:holder"), &write{updates: testcluster.Touch(receipt)}
	request := &v1.WriteRelationshipsRequest{}
	switch random.IntN(5) {
	case 0:
		lease.Expires = tuple.TimeOf(time.Now().Add(between(random, 2*time.Second, 5*time.Second)))
		op.updates = append(op.updates, tuple.Update{Tuple: lease})
	case 1, 2:
		op.required = &reference.Query{Resource: lease.Resource, Permission: lease.Relation, Subject: lease.Subject}
		w.change(op, client, &changing.ChangeRequest{Updates: must.Get(wire.Updates(op.updates))})
		return
	default:
		op.present = &tuple.Filter{ResourceType: lease.Resource.Type, ResourceID: lease.Resource.ID, Relation: lease.Relation}
		request.OptionalPreconditions = []*v1.Precondition{{Operation: v1.Precondition_OPERATION_MUST_MATCH, Filter: filterOf(op.present)}}
	}
	request.Updates = must.Get(wire.Updates(op.updates))
	w.sendWrite(op, client, request)
}

func (t *truth) allows(q *reference.Query, at tuple.Revision, now tuple.Time) bool {
	return must.Get(t.history.At(at, now).Check(*q)).Answer == reference.Yes
}

// clearedJustItsFilters reports whether a change's record removed all that its filters matched, and nothing else.
func (t *truth) clearedJustItsFilters(op *write, r change.Record) bool {
	isCleared := func(k tuple.Key) bool {
		return slices.ContainsFunc(op.clears, func(f tuple.Filter) bool { return f.Matches(k) }) && !hasKey(op.updates, k)
	}
	return !slices.ContainsFunc(r.Updates[len(op.updates):], func(u tuple.Update) bool { return !u.Delete || !isCleared(u.Key) }) &&
		!slices.ContainsFunc(t.history.Tuples(r.Revision, r.Time), func(left tuple.Tuple) bool { return isCleared(left.Key) })
}

func hasKey(updates []tuple.Update, k tuple.Key) bool {
	return slices.ContainsFunc(updates, func(u tuple.Update) bool { return u.Key == k })
}

// undo is one of an acknowledged write.
type undo struct {
	call
	of *write
}

func (w *world) writeAndUndo(random *rand.Rand, client *testcluster.Client, receipt string) {
	first := &write{updates: append(testcluster.Touch(receipt), tuple.Update{Tuple: randomTuple(random)})}
	if random.IntN(2) == 0 {
		first.updates[1] = tuple.Update{Tuple: tuple.Tuple{Key: first.updates[1].Key}, Delete: true}
	}
	if w.sendWrite(first, client, &v1.WriteRelationshipsRequest{Updates: must.Get(wire.Updates(first.updates))}); first.err != nil {
		return
	}
	time.Sleep(between(random, 0, 2*time.Second))
	op, client := &undo{of: first}, pick(random, w.clients...)
	w.timed(&op.call, client, callTimeout, func(ctx context.Context) (token *v1.ZedToken, _ error) {
		request := trail.Request{First: first.token.GetToken(), Last: first.token.GetToken(), Apply: true, AllowSkips: true}
		entries, err := callTrail(ctx, client, trail.UndoMethod, request)
		for _, entry := range entries {
			if entry.Token != "" && err == nil {
				token = &v1.ZedToken{Token: entry.Token}
			}
		}
		return token, err
	})
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	w.record.undos = append(w.record.undos, op)
}

// verifyUndos returns the revisions that they made. An undo is known by its deletion of the write's receipt.
func (t *truth) verifyUndos() map[tuple.Revision]bool {
	made := map[tuple.Revision]bool{}
	for _, op := range t.record.undos {
		written := op.of.revision()
		i := slices.IndexFunc(t.records[written+1:], func(r change.Record) bool { return hasKey(r.Updates, op.of.updates[0].Key) })
		var at tuple.Revision
		if i >= 0 {
			at = written + 1 + tuple.Revision(i)
			made[at] = true
		}
		if broken := t.judgeUndo(op, at); broken != "" {
			t.Fatalf("%s: the undo through %s from %s to %s, of %v at revision %d, made %v at revision %d and gave %v",
				broken, op.node, t.clock(op.sent), t.clock(op.done), op.of.updates, written, t.records[at].Updates, at, op.err)
		}
	}
	return made
}

func (t *truth) judgeUndo(op *undo, at tuple.Revision) string {
	switch code := status.Code(op.err); {
	case code == codes.OK && (at == 0 || at != op.revision()):
		return "P1: acknowledged, but not in the log at its token"
	case code == codes.Aborted && at == 0 && t.log.hasSchema(op.of.revision(), op.logAtDone):
		return ""
	case code != codes.OK && !refusal(op.err):
		return "an unexpected error"
	case at == 0:
		return ""
	}
	written, r, changed := op.of.revision(), t.records[at], op.of.updates[1].Key
	isContested := slices.ContainsFunc(t.records[written+1:at], func(later change.Record) bool {
		return hasKey(later.Updates, changed) || later.Kind == change.Import && hasKey(t.importedBy(later), changed) ||
			slices.ContainsFunc(later.Filters(), func(f tuple.Filter) bool { return f.Matches(changed) })
	})
	stateAt := func(revision tuple.Revision) []tuple.Tuple {
		return slices.DeleteFunc(t.history.Tuples(revision, r.Time), func(row tuple.Tuple) bool { return row.Key != changed })
	}
	switch {
	case slices.ContainsFunc(r.Updates, func(u tuple.Update) bool { return !hasKey(op.of.updates, u.Key) }):
		return "it changed what the write had not"
	case !hasKey(r.Updates, changed):
	case isContested:
		return "it took back a later decision"
	case !slices.Equal(stateAt(at), stateAt(written-1)):
		return "it did not put back what was there"
	}
	return ""
}
