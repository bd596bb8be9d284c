package sim

import (
	"fmt"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	maxStaleness = 5 * time.Second
	// clockError is how well a voter can read another's clock: to within half of their round trip.
	clockError = time.Second
)

// truth is the history that the log's records make, in the reference evaluator.
type truth struct {
	*world
	records []change.Record
	history *reference.History
}

// verify checks the clients' record against each promise, once the cluster has recovered from its faults.
func (w *world) verify() {
	last := w.converge()
	t := &truth{world: w, records: w.log.through(w.log.last()), history: reference.New()}
	for _, r := range t.records {
		switch r.Kind {
		case change.Write:
			t.history.Apply(r.Revision, r.Updates)
		case change.Import:
			t.history.Apply(r.Revision, w.importedBy(r))
		case change.Schema:
			p, err := plan.Load(r.Text)
			if err != nil {
				w.Fatal(err)
			}
			t.history.SetSchema(r.Revision, p.Schema)
		}
	}
	acknowledged, answers := t.verifyWrites(), t.verifyChecks()
	t.verifyRepeats()
	t.verifyReadings()
	t.verifyAudits()
	for _, op := range w.record.listings {
		if !refusal(op.err) {
			t.verifyListing(op)
		}
	}
	for _, p := range w.Nodes {
		t.verifyContent(p, last)
		w.requireSoundStore(p)
	}
	w.note("%d revisions; %d of %d writes acknowledged; of %d checks, %d allowed and %d denied",
		len(t.records)-1, acknowledged, len(w.record.writes), len(w.record.checks), answers[reference.Yes], answers[reference.No])
	if acknowledged == 0 || answers[reference.Yes] == 0 || answers[reference.No] == 0 {
		w.Error("the workload showed nothing")
	}
	if w.judgesRefusals {
		w.verifyRefusals()
	}
}

// converge requires every node to take a write and answer a check again, and returns the last token.
func (w *world) converge() (last *v1.ZedToken) {
	w.settle()
	for _, p := range w.Nodes {
		client := p.Client()
		w.Await(p.Name+" to take a write and answer a check", func() bool {
			op := &check{query: randomQuery(w.random), consistency: wire.Latest()}
			if w.check(op, client, callTimeout); op.err != nil {
				return false
			}
			last = op.token
			return p != w.Nodes[0] || w.writeSchema(client, 1<<30+len(w.record.writes)) == nil
		})
	}
	return last
}

// refusal reports whether an error is one that the service may give at any time, which says nothing.
func refusal(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

func (t *truth) matches(f *tuple.Filter, at tuple.Revision) bool {
	return t.matchesAt(f, at, t.records[at].Time)
}

func (t *truth) matchesAt(f *tuple.Filter, at tuple.Revision, now tuple.Time) bool {
	if f.ResourceID == "" {
		return slices.ContainsFunc(t.history.Tuples(at, now), func(found tuple.Tuple) bool { return f.Matches(found.Key) })
	}
	evaluator := t.history.At(at, now)
	for found := range evaluator.Source.Subjects(tuple.Object{Type: f.ResourceType, ID: f.ResourceID}, f.Relation, tuple.Subject{}) {
		if f.Matches(found.Key) && !found.ExpiredAt(evaluator.Now) {
			return true
		}
	}
	return false
}

// conditionHolds reports whether a write could be made just after a revision. A deletion needs its relation to exist.
func (t *truth) conditionHolds(op *write, at tuple.Revision) bool {
	if f := op.deletes; f != nil && f.Relation != "" && t.history.At(at, t.records[at].Time).Schema.Definition(f.ResourceType).Relation(f.Relation) == nil {
		return false
	}
	return (op.absent == nil || !t.matches(op.absent, at)) && (op.present == nil || t.matches(op.present, at)) &&
		(op.required == nil || t.allows(op.required, at, t.records[at].Time))
}

// acknowledgedBefore returns the highest revision that a client had been given for a write before an instant.
func (t *truth) acknowledgedBefore(instant time.Time) (revision tuple.Revision) {
	for _, op := range t.record.writes {
		if op.err == nil && op.done.Before(instant) {
			revision = max(revision, op.revision())
		}
	}
	return revision
}

// made reports whether a record is that of a write, whole.
func (op *write) made(r change.Record) bool {
	switch {
	case op.imported:
		return r.Kind == change.Import && loadOf(r) == loading.ID{}
	case op.load != loading.ID{}:
		return loadOf(r) == op.load
	case op.schema != "":
		retained := change.UnmarkSchema(r.Text).Retained // The node that proposed it chose those.
		return r.Text == change.MarkSchema(change.WithRetained(op.schema, retained), format.Newest)
	case op.clears != nil:
		return len(r.Updates) >= len(op.updates) && slices.Equal(r.Updates[:len(op.updates)], op.updates)
	default:
		return len(op.updates) > 0 && slices.Equal(r.Updates, op.updates)
	}
}

func (t *truth) verifyWrites() (acknowledged int) {
	explained := t.verifyUndos()
	for _, op := range t.record.writes {
		var at []tuple.Revision
		for _, r := range t.records {
			if op.made(r) {
				at, explained[r.Revision] = append(at, r.Revision), true
			}
		}
		if op.err == nil {
			acknowledged++
		}
		if broken := t.judgeWrite(op, at); broken != "" {
			t.Fatalf("%s: the write through %s from %s to %s, at revisions %v, of %v unless %+v, if %+v and %v, deleting %+v, gave %v",
				broken, op.node, t.clock(op.sent), t.clock(op.done), at, op.updates, op.absent, op.present, op.required, op.deletes, op.err)
		}
	}
	for _, r := range t.records {
		byFilter := !slices.ContainsFunc(r.Updates, func(u tuple.Update) bool { return !u.Delete })
		if !explained[r.Revision] && (r.Kind == change.Write && !byFilter || r.Kind == change.Schema || r.Kind == change.Import) {
			t.Fatalf("P1: no client sent %+v", r)
		}
	}
	return acknowledged
}

// judgeWrite says which promise a write breaks, given the revisions at which the log has it.
func (t *truth) judgeWrite(op *write, at []tuple.Revision) string {
	floor := t.acknowledgedBefore(op.sent)
	switch code := status.Code(op.err); {
	case len(at) > 1:
		return "P1: applied twice"
	case len(at) == 1 && (at[0] <= floor || !t.conditionHolds(op, at[0]-1)):
		return "applied out of order, or although its condition did not hold"
	case len(at) == 1 && op.sent.Sub(t.records[at[0]].Time.UTC()) > clockError && !t.mayBearDisputedTime(op):
		return "expiry: given a time from before it was sent"
	case len(at) == 1 && op.present != nil && !t.matchesAt(op.present, at[0]-1, t.records[at[0]].Time):
		return "expiry: applied although what it needs had expired"
	case len(at) == 1 && op.required != nil && !t.allows(op.required, at[0]-1, t.records[at[0]].Time):
		return "expiry: applied although the permission that it needs had expired"
	case len(at) == 1 && op.clears != nil && !t.clearedJustItsFilters(op, t.records[at[0]]):
		return "a change left something behind, or removed too much"
	case refusal(op.err):
		return ""
	case code == codes.OK && op.deletes != nil:
		if revision := op.revision(); revision < floor || int(revision) >= len(t.records) || t.matches(op.deletes, revision) {
			return "a delete by filter left something behind"
		}
	case code == codes.OK:
		if len(at) == 0 || at[0] != op.revision() {
			return "P1: acknowledged, but not in the log at its token"
		}
	case len(at) > 0:
		return "P1: refused, but applied"
	case code == codes.AlreadyExists || code == codes.FailedPrecondition || code == codes.InvalidArgument && op.schema != "":
		for revision := floor; revision <= op.logAtDone; revision++ {
			if isRecent := op.sent.Sub(t.records[revision].Time.UTC()) <= maxStaleness; !t.conditionHolds(op, revision) && (isRecent || code != codes.FailedPrecondition) {
				return ""
			}
		}
		return "refused for a condition that held all the while"
	default:
		return "an unexpected error"
	}
	return ""
}

// mayBearDisputedTime reports whether the voters may have lost the time, and a write needs nothing that can expire.
func (t *truth) mayBearDisputedTime(op *write) bool {
	return t.clocks != nil && !t.hadMajority(&op.call) && op.present == nil && op.required == nil
}

func (t *truth) verifyChecks() map[reference.Answer]int {
	answers := map[reference.Answer]int{}
	for _, op := range t.record.checks {
		if refusal(op.err) {
			continue
		}
		if broken := t.judgeCheck(op); broken != "" {
			t.Fatalf("%s: %v at %s from %s to %s with {%v} gave %v (%v)", broken, op.query, op.node, t.clock(op.sent), t.clock(op.done), op.consistency, op.result.Answer, op.err)
		}
		answers[op.result.Answer]++
	}
	return answers
}

func (t *truth) judgeCheck(op *check) string {
	if broken := t.judgeSnapshot(&op.call, op.consistency); broken != "" {
		return broken
	}
	at := op.revision()
	if want, err := t.history.At(at, t.records[at].Time).Check(op.query); err != nil || want.Answer != op.result.Answer {
		return fmt.Sprintf("P3, P5: the reference answers %v (%v) at revision %d", want.Answer, err, at)
	}
	return ""
}

// judgeSnapshot says which promise is broken by the snapshot that a call was answered at. The test's clock is the true one.
func (t *truth) judgeSnapshot(op *call, consistency *v1.Consistency) string {
	if op.err != nil {
		return "P5: an error that is not a refusal"
	}
	at, exact, least := op.revision(), consistency.GetAtExactSnapshot(), consistency.GetAtLeastAsFresh()
	switch {
	case int(at) >= len(t.records):
		return "P3: a snapshot that the log does not have"
	case exact != nil && at != testcluster.Revision(exact), least != nil && at < testcluster.Revision(least):
		return "P2: the token was not honoured"
	case consistency.GetFullyConsistent() && at < t.acknowledgedBefore(op.sent):
		return "P2: a fully consistent check missed a write"
	case exact == nil && at < t.acknowledgedBefore(op.sent.Add(-maxStaleness)):
		return "P4: more than 5 s stale"
	case exact == nil && op.sent.Sub(t.records[at].Time.UTC()) > maxStaleness:
		return "P4: expiry is judged by a time that is more than 5 s old"
	case exact == nil && t.records[at].Time.UTC().Sub(op.done) > maxStaleness+clockError && !t.clocks.excuses(op):
		return "expiry is judged by a time that has yet to come"
	}
	return ""
}
