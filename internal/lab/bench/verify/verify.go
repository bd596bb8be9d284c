// Package verify checks the records of a run against the service's promises.
//
// The data at any snapshot is the workload's computed tuples under an overlay of the recorded writes.
// Each recorded answer is compared with the reference evaluator on that data, and its snapshot with its
// token and with the writes acknowledged before it.
//
// A long run is judged in windows of consecutive writes, each on the state that the last has left.
//
// If a server's tokens carry no revision, a snapshot is known only by when the check was made. An answer
// is then verified unless it depends on a tuple that was written too recently to say.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Violation is a kind of broken promise.
type Violation string

// The violations.
const (
	WrongAnswer   Violation = "wrong answer"
	StaleSnapshot Violation = "stale snapshot"
	LostWrite     Violation = "lost write"
	BadWrite      Violation = "write out of order, in part or twice"
)

const (
	maxExamples = 10
	// windowWrites is how many writes an overlay holds. Each takes about 500 bytes there.
	windowWrites = 1 << 21
	// opaqueStaleness allows a server that rounds snapshots down to 5 s to keep them a little longer.
	opaqueStaleness = history.MaxStaleness + 2*time.Second
)

// Result is the outcome of a verification.
type Result struct {
	// Checks counts the answers compared with the reference evaluator, by class.
	Checks map[string]int `json:"checks"`
	// Undecided counts the answers that could not be: their snapshot, or a tuple in it, is not known.
	Undecided int `json:"undecided"`
	Writes    int `json:"writes"`
	// Unacknowledged counts the writes that failed, and Placed those of them that were applied anyway.
	Unacknowledged int `json:"unacknowledged"`
	Placed         int `json:"placed"`
	// Adopted counts the commits that no record holds, such as other runs'. Unread is set if the log could not be read for them.
	Adopted int  `json:"adopted"`
	Unread  bool `json:"unread,omitempty"`
	// Reads counts the written tuples that were read back.
	Reads      int               `json:"reads"`
	Violations map[Violation]int `json:"violations"`
	Examples   []string          `json:"examples,omitempty"`
}

// Fail notes a broken promise.
func (r *Result) Fail(kind Violation, format string, args ...any) {
	r.Add(&Result{Violations: map[Violation]int{kind: 1}, Examples: []string{string(kind) + ": " + fmt.Sprintf(format, args...)}})
}

// Add takes in what another verifier has checked and read.
func (r *Result) Add(other *Result) {
	r.Checks, r.Violations = sum(r.Checks, other.Checks), sum(r.Violations, other.Violations)
	r.Undecided, r.Reads = r.Undecided+other.Undecided, r.Reads+other.Reads
	r.Examples = append(r.Examples, other.Examples[:min(len(other.Examples), maxExamples-len(r.Examples))]...)
}

func sum[K comparable](to, more map[K]int) map[K]int {
	if to == nil {
		to = map[K]int{}
	}
	for key, n := range more {
		to[key] += n
	}
	return to
}

// Compared returns how many answers were compared with the reference evaluator.
func (r *Result) Compared() (n int) {
	for _, count := range r.Checks {
		n += count
	}
	return n
}

// Broken returns the number of violations.
func (r *Result) Broken() (n int) {
	for _, count := range r.Violations {
		n += count
	}
	return n
}

// Err reports whether a promise was broken.
func (r *Result) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	err := fmt.Errorf("verification failed: %v, such as: %s", r.Violations, r.Examples[0])
	if r.Unread {
		return fmt.Errorf("%w; the server's log was not read, so writes that no record holds would look the same", err)
	}
	return err
}

type verifier struct {
	world   *workload.World
	schema  *schema.Schema
	records []*history.Record
	opaque  bool
	// start is the oldest snapshot whose data is known.
	start   tuple.Revision
	acks    []*acks
	overlay *overlay
	// containment is nil if the workload has no containers.
	containment *containment

	mu     sync.Mutex // guards result while answers are compared
	result *Result
}

// Run verifies the records of all of one run's generators, and advances the state to the run's end.
func Run(w *workload.World, state *history.State, records ...*history.Record) (*Result, error) {
	return runInWindows(w, state, records, windowWrites)
}

func runInWindows(w *workload.World, state *history.State, records []*history.Record, writesAtOnce int) (*Result, error) {
	if err := compatible(w, state, records); err != nil {
		return nil, err
	}
	compiled, err := schema.Compile(w.Schema())
	if err != nil {
		return nil, err
	}
	v := &verifier{
		world: w, schema: compiled, records: records, opaque: records[0].Opaque, start: records[0].Start.Revision,
		acks: make([]*acks, len(records)), result: &Result{Checks: map[string]int{}, Violations: map[Violation]int{}},
	}
	for _, r := range records {
		v.start = min(v.start, r.Start.Revision)
	}
	inParallel(len(records), func(i int) { v.acks[i] = newAcks(records[i]) })
	order := v.placeWrites()
	if v.opaque {
		writesAtOnce = len(order.placed)
	}
	last := slices.MaxFunc(records, func(x, y *history.Record) int { return cmp.Compare(x.End.Revision, y.End.Revision) })
	asked := v.askedResources()
	first := tuple.Revision(0)
	for ; len(order.placed) > writesAtOnce; order.placed = order.placed[writesAtOnce:] {
		through := order.placed[writesAtOnce-1].Revision
		v.overlay = order.overlay(w, state, writesAtOnce)
		v.judge(first, through)
		v.overlay.settle(state, moment{revision: through}, asked)
		first = through + 1
	}
	v.overlay = order.overlay(w, state, len(order.placed))
	v.judge(first, unplaced)
	v.overlay.settle(state, v.end(last), nil)
	state.At, state.Behind = last.End, v.result.Unacknowledged > 0 && !v.opaque
	return v.result, nil
}

// askedResources returns those that the records' checks and reads name.
func (v *verifier) askedResources() map[workload.Object]bool {
	asked := map[workload.Object]bool{}
	for _, r := range v.records {
		for _, c := range r.Checks {
			asked[c.Query.Resource] = true
		}
		for _, read := range r.Reads {
			asked[read.Tuple.Resource] = true
		}
	}
	return asked
}

// judge verifies the answers and reads of a range of revisions, which the overlay covers.
func (v *verifier) judge(first, last tuple.Revision) {
	v.containment = newContainment(v.overlay, v.records)
	for i, r := range v.records {
		if r.End.Revision >= first && r.End.Revision <= last {
			v.checkReads(r)
		}
		checks := slices.DeleteFunc(slices.Clone(r.Checks), func(c history.Check) bool { return c.Revision < first || c.Revision > last })
		// Neighbouring users have the same groups above them, which then stay in the processor's cache.
		slices.SortFunc(checks, func(x, y history.Check) int { return cmp.Compare(x.Query.Subject, y.Query.Subject) })
		inParallel(len(checks), func(j int) { v.checkAnswer(&checks[j], v.acks[i]) })
	}
}

func compatible(w *workload.World, state *history.State, records []*history.Record) error {
	for _, r := range records {
		switch {
		case r.Spec != w.Spec():
			return fmt.Errorf("a record is of the data set %+v, not %+v", r.Spec, w.Spec())
		case r.Opaque && len(records) > 1:
			return errors.New("several generators' records can be verified together only if tokens carry revisions")
		case r.Start.Revision < state.At.Revision:
			return fmt.Errorf("a run began at revision %d, and the state is already at %d: verify each run once, in order, and keep one state directory for each cluster", r.Start.Revision, state.At.Revision)
		case slices.ContainsFunc(r.Writes, func(write history.Write) bool { return !w.Valid(write.Edit) }):
			return errors.New("a record holds a write that the workload does not have")
		}
	}
	return nil
}

// Adopt advances the state over changes that no record holds, such as those of an interrupted run.
func Adopt(w *workload.World, state *history.State, changes []history.Change, through history.Snapshot) {
	o := newOverlay(w, state, len(changes), func(i int) ([]workload.Update, stamp) {
		return changes[i].Updates, stamp{revision: changes[i].Revision}
	})
	o.settle(state, moment{revision: through.Revision}, nil)
	state.At, state.Behind = through, false
}

func (v *verifier) checkAnswer(c *history.Check, told *acks) {
	m, known := v.momentOf(c, told)
	data := &view{overlay: v.overlay, moment: m, user: c.Query.Subject, unsure: !known}
	var want history.Answer
	var err error
	if known {
		want, err = v.evaluate(data, c.Query)
	}
	if !data.unsure && (err != nil || want != c.Answer) {
		v.fail(WrongAnswer, "%s: it said %s, and the reference evaluator says %s", v.describe(c), c.Answer, cmp.Or[any](err, want))
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if data.unsure {
		v.result.Undecided++
	} else if c.Listed {
		v.result.Checks["lookup"]++
	} else {
		v.result.Checks[c.Class.String()]++
	}
}

// momentOf checks that the answer's snapshot is fresh enough, and returns it if its data is known.
func (v *verifier) momentOf(c *history.Check, told *acks) (moment, bool) {
	staleness := history.MaxStaleness
	if c.Class == history.FullyConsistent {
		staleness = 0
	} else if v.opaque {
		staleness = opaqueStaleness
	}
	if v.opaque {
		m := moment{revision: c.AtLeast, opaque: true, from: c.Sent - staleness, until: c.Done}
		if sent, ours := told.sent[c.AtLeast]; ours {
			m.from = max(m.from, sent)
		}
		return m, m.from >= 0
	}
	if c.Revision < c.AtLeast {
		v.fail(StaleSnapshot, "%s: its token has revision %d", v.describe(c), c.AtLeast)
	} else if floor := told.before(c.Sent - staleness); c.Revision < floor {
		v.fail(StaleSnapshot, "%s: revision %d was acknowledged over %s before it was sent", v.describe(c), floor, staleness)
	}
	return moment{revision: c.Revision}, c.Revision >= v.start
}

func (v *verifier) evaluate(data *view, q workload.Query) (history.Answer, error) {
	if v.containment != nil {
		data.above = v.containment.climb(v.overlay, data.user, data.moment)
		defer v.containment.release(data.above)
	}
	evaluator := reference.Evaluator{Schema: v.schema, Source: data}
	result, err := evaluator.Check(reference.Query{
		Resource: v.world.Name(q.Resource), Permission: v.world.Permission(q),
		Subject: tuple.Subject{Object: v.world.Name(q.Subject)}, Context: v.world.Contexts()[q.Context],
	})
	switch result.Answer {
	case reference.Yes:
		return history.Allowed, err
	case reference.Conditional:
		return history.Conditional, err
	default:
		return history.Denied, err
	}
}

func (v *verifier) describe(c *history.Check) string {
	class := c.Class.String()
	if c.Listed {
		class = "in a lookup"
	}
	return fmt.Sprintf("%s answered %s#%s@%s (%s, sent at %s) at revision %d",
		c.Node, v.world.Name(c.Query.Resource), v.world.Permission(c.Query), v.world.Name(c.Query.Subject), class, c.Sent.Round(time.Millisecond), c.Revision)
}

func (v *verifier) fail(kind Violation, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.result.Fail(kind, format, args...)
}
