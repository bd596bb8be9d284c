package witness

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"strings"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/verify"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// logged is one write in the log, or a bulk import if it has no updates.
type logged struct {
	revision tuple.Revision
	updates  []tuple.Update
}

// Judge checks the record, with the benchmark's writes, once every call has ended and the cluster has converged.
// A broken promise is in the result, not the error.
func (w *Witness) Judge(ctx context.Context, bench *history.Record) (*Result, error) {
	writes := slices.Clone(w.writes)
	for _, b := range bench.Writes {
		out := write{sent: b.Sent, done: b.Done, Snapshot: history.Snapshot{Revision: b.Revision}}
		for _, u := range w.world.Write(b.Edit).Updates {
			out.updates = append(out.updates, tuple.Update{Tuple: w.world.Spell(u.Tuple), Delete: u.Delete})
		}
		writes = append(writes, out)
	}
	end, err := w.target.Head(ctx, w.target.Nodes...)
	if err != nil {
		return nil, err
	}
	log, whole := w.agreedLog(ctx, end.Revision)
	if !whole {
		return &w.result, errors.Join(ctx.Err(), w.judgeByStart(log, writes))
	}
	w.judgeContents(ctx, log, end)
	told := newAcks(writes)
	w.judgeLog(log, writes, told)
	w.judgeLeases(told)
	return &w.result, errors.Join(ctx.Err(), w.judgeReadings(log, told), w.judgeRegisters(log))
}

// judgeByStart is for a run that has failed, since the watchers have only the start of the log. It judges what that
// covers. Every later write would look lost, and most later answers wrong.
func (w *Witness) judgeByStart(log []logged, writes []write) error {
	var last tuple.Revision
	if len(log) > 0 {
		last = log[len(log)-1].revision
	}
	told := newAcks(writes)
	w.judgeLog(log, slices.DeleteFunc(writes, func(out write) bool { return out.Revision > last }), told)
	w.judgeLeases(told)
	w.readings = slices.DeleteFunc(w.readings, func(r reading) bool { return r.revision > last })
	return w.judgeReadings(log, told)
}

// agreedLog returns the longer of the watchers' logs, having compared them, and whether either reaches the revision.
func (w *Witness) agreedLog(ctx context.Context, through tuple.Revision) (_ []logged, whole bool) {
	var logs [len(w.watchers)][]logged
	for i, watcher := range w.watchers {
		entries, err := watcher.through(ctx, through)
		if whole = whole || err == nil; err != nil {
			w.result.fail(WrongWatch, "%v", err)
		}
		for _, e := range entries {
			out := logged{revision: e.revision}
			for _, u := range e.updates {
				t, err := wire.TupleOf(u.GetRelationship())
				if err != nil {
					w.result.fail(WrongWatch, "revision %d: %v", e.revision, err)
				}
				out.updates = append(out.updates, tuple.Update{Tuple: t, Delete: u.GetOperation() == v1.RelationshipUpdate_OPERATION_DELETE})
			}
			logs[i] = append(logs[i], out)
		}
	}
	if !slices.EqualFunc(logs[0], logs[1], func(a, b logged) bool { return a.revision == b.revision && slices.Equal(a.updates, b.updates) }) {
		w.result.fail(WrongWatch, "two watchers saw different logs, of %d and %d writes", len(logs[0]), len(logs[1]))
	}
	return slices.MaxFunc(logs[:], func(a, b []logged) int { return len(a) - len(b) }), whole
}

func signature(updates []tuple.Update) string {
	var parts []string
	for _, u := range updates {
		parts = append(parts, u.String())
	}
	slices.Sort(parts)
	return strings.Join(parts, " ")
}

// judgeLog checks that the log holds each acknowledged write at its revision, in an order that agrees with time,
// and otherwise only whole writes whose outcome was unknown, once each.
func (w *Witness) judgeLog(log []logged, writes []write, told *acks) {
	unclaimed := map[tuple.Revision]string{}
	for _, e := range log {
		if len(e.updates) > 0 {
			unclaimed[e.revision] = signature(e.updates)
		}
	}
	w.result.Logged = len(unclaimed)
	doubtful := map[string]int{}
	for _, out := range writes {
		s := signature(out.updates)
		switch {
		case out.rejected:
		case out.Revision == 0:
			doubtful[s]++
		case unclaimed[out.Revision] != s:
			w.result.fail(verify.LostWrite, "%q was acknowledged at %s with revision %d, where the log has %q", s, out.done.Round(time.Millisecond), out.Revision, unclaimed[out.Revision])
		default:
			delete(unclaimed, out.Revision)
			if known := told.before(out.sent); out.Revision <= known {
				w.result.fail(verify.BadWrite, "a write got revision %d, although %d was acknowledged before it was sent", out.Revision, known)
			}
		}
	}
	w.result.Unacknowledged = len(unclaimed)
	for revision, s := range unclaimed {
		if doubtful[s]--; doubtful[s] < 0 {
			w.result.fail(verify.BadWrite, "revision %d is %q, which is part of a write, a repeat of one, or one that was rejected", revision, s)
		}
	}
}

// acks relates the acknowledged writes' revisions and times. Each list is sorted by one, and has the running
// maximum of the other.
type acks struct{ byDone, byRevision []write }

func newAcks(writes []write) *acks {
	acknowledged := slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return w.Revision == 0 })
	a := &acks{
		byDone:     slices.SortedFunc(slices.Values(acknowledged), func(x, y write) int { return cmp.Compare(x.done, y.done) }),
		byRevision: slices.SortedFunc(slices.Values(acknowledged), func(x, y write) int { return cmp.Compare(x.Revision, y.Revision) }),
	}
	for i := 1; i < len(acknowledged); i++ {
		a.byDone[i].Revision = max(a.byDone[i].Revision, a.byDone[i-1].Revision)
		a.byRevision[i].sent = max(a.byRevision[i].sent, a.byRevision[i-1].sent)
	}
	return a
}

// before returns the highest revision that was acknowledged before a time.
func (a *acks) before(t time.Duration) tuple.Revision {
	if i := sort.Search(len(a.byDone), func(i int) bool { return a.byDone[i].done >= t }); i > 0 {
		return a.byDone[i-1].Revision
	}
	return 0
}

// sentBy returns when the last of the writes in a snapshot was sent.
func (a *acks) sentBy(revision tuple.Revision) time.Duration {
	if i := sort.Search(len(a.byRevision), func(i int) bool { return a.byRevision[i].Revision > revision }); i > 0 {
		return a.byRevision[i-1].sent
	}
	return 0
}
