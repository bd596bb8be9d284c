package preview

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Shift is how one answer would change.
type Shift uint8

// The last three involve an answer that depends on a request's context, or a check that fails.
const (
	same Shift = iota
	Lose
	Gain
	MayLose
	MayGain
	MayDiffer
	shifts
)

func (s Shift) String() string {
	return [...]string{"keep it", "lose it", "gain it", "may lose it", "may gain it", "may lose or gain it"}[s]
}

func shiftBetween(before, after reference.Answer) Shift {
	const no, yes, conditional = reference.No, reference.Yes, reference.Conditional
	return [3][3]Shift{
		no:          {yes: Gain, conditional: MayGain},
		yes:         {no: Lose, conditional: MayLose},
		conditional: {no: MayLose, yes: MayGain, conditional: MayDiffer},
	}[before][after]
}

// Report is what a change of schema would do at one snapshot.
type Report struct {
	// Token is empty if the cluster has no schema.
	Token string
	// Refusal is why WriteSchema would refuse the change whatever the data. Nothing is evaluated then.
	Refusal  error
	Blockers []Blocker
	// A type is added or removed as a member without a name.
	Added, Removed []schema.Member
	// Unassumable holds the forms that calls could no longer assume, and Assumable those that they could begin to.
	Unassumable []schema.Strand
	Assumable   []Form
	// Redefined holds what may be answered differently, given some relationships that are not stored.
	Redefined []schema.Member
	// Effects has each relation or permission that might change, as it would be once the blockers were deleted.
	Effects []*Effect
}

// Effect is what would become of one relation or permission.
type Effect struct {
	schema.Member
	// Examined counts objects. Sampled says that there are more.
	Examined int
	Sampled  bool
	// Intricate says that on some object the memberships that calls may assume were too many to compare.
	Intricate bool

	data     *snapshot
	followed map[schema.Member]map[string]bool
	// mu guards the two flags, and the rest, while the plan is made.
	mu          sync.Mutex
	tallies     [shifts]tally
	assumptions [shifts]*Assumption
}

func noteSampled(effects []*Effect) {
	for _, e := range effects {
		e.mu.Lock()
		e.Sampled = true
		e.mu.Unlock()
	}
}

func (e *Effect) noteIntricate() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.Intricate = true
}

func (e *Effect) recordAssumption(shift Shift, a *Assumption) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.assumptions[shift] = cmp.Or(e.assumptions[shift], a)
}

// Assumption returns an example of MayLose or MayGain, if only calls that assume memberships have one.
func (e *Effect) Assumption(shift Shift) *Assumption {
	if e.hasStored(shift) {
		return nil
	}
	return e.assumptions[shift]
}

// hasStored reports whether some answer may shift in the direction of MayLose or MayGain with nothing assumed.
func (e *Effect) hasStored(shift Shift) bool {
	sure := Lose
	if shift == MayGain {
		sure = Gain
	}
	return e.tallies[sure].objects+e.tallies[shift].objects+e.tallies[MayDiffer].objects > 0
}

func (e *Effect) lacksExample() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.ContainsFunc([]Shift{MayLose, MayGain}, func(shift Shift) bool { return !e.hasStored(shift) && e.assumptions[shift] == nil })
}

// tally is the answers that shift in one way.
type tally struct {
	objects  int
	subjects map[subjectID]*Case
}

// Case is one subject's part of a shift.
type Case struct {
	Subject tuple.Subject
	Objects int
	// Example is the least id of those objects.
	Example string
}

func (e *Effect) record(resource tuple.Object, shifted [shifts][]subjectID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for shift, subjects := range shifted {
		t := &e.tallies[shift]
		if len(subjects) > 0 {
			t.objects++
		}
		if t.subjects == nil {
			t.subjects = map[subjectID]*Case{}
		}
		for _, id := range subjects {
			c := t.subjects[id]
			if c == nil {
				c = &Case{Subject: e.data.subject(id), Example: resource.ID}
				t.subjects[id] = c
			}
			c.Objects, c.Example = c.Objects+1, min(c.Example, resource.ID)
		}
	}
}

// Cases returns the subjects whose answers shift in one way, those with most objects first.
func (e *Effect) Cases(shift Shift) []*Case {
	return slices.SortedFunc(maps.Values(e.tallies[shift].subjects), func(a, b *Case) int {
		return cmp.Or(b.Objects-a.Objects, strings.Compare(a.Subject.Relation, b.Subject.Relation),
			strings.Compare(a.Subject.Type, b.Subject.Type), strings.Compare(a.Subject.ID, b.Subject.ID))
	})
}

func (e *Effect) changes() bool {
	return e.assumptions != [shifts]*Assumption{} || slices.ContainsFunc(e.tallies[:], func(t tally) bool { return t.objects > 0 })
}

// Verdict sums up a report. Its value is the command's exit status, where 1 is for errors.
type Verdict int

// Of the verdicts that apply, a report has the highest.
const (
	NoChange Verdict = 0
	Unproved Verdict = 2
	Changes  Verdict = 3
	Blocked  Verdict = 4
)

func (v Verdict) String() string {
	return map[Verdict]string{
		NoChange: "No answer would change.",
		Unproved: "What was compared showed no difference, but the rest may.",
		Changes:  "Answers would change.",
		Blocked:  "WriteSchema would refuse this schema.",
	}[v]
}

// Verdict never takes a sample for proof, nor the stored relationships for all that a call may assume.
func (r *Report) Verdict() Verdict {
	switch {
	case r.Refusal != nil || len(r.Blockers) > 0:
		return Blocked
	case len(r.Removed)+len(r.Unassumable) > 0 || slices.ContainsFunc(r.Effects, (*Effect).changes):
		return Changes
	case len(r.Redefined) > 0:
		return Unproved
	}
	return NoChange
}

// Print writes the report for people.
func (r *Report) Print(w io.Writer) {
	if r.Token != "" {
		fmt.Fprintf(w, "At the snapshot %s:\n", r.Token)
	}
	if r.Refusal != nil {
		fmt.Fprintln(w, r.Refusal)
	}
	for _, b := range r.Blockers {
		rows := count(b.Count, "relationship")
		if b.Count == maxBlockers {
			rows = "at least " + rows
		}
		fmt.Fprintf(w, "%s#%s no longer takes %s. First delete %s:\n", b.Filter.ResourceType, b.Filter.Relation, b.Form, rows)
		for _, t := range b.Examples {
			fmt.Fprintf(w, "    %s\n", t)
		}
	}
	for _, m := range r.Added {
		fmt.Fprintf(w, "%s is new.\n", nameOf(m))
	}
	for _, m := range r.Removed {
		fmt.Fprintf(w, "%s is removed, so checks of it would fail.\n", nameOf(m))
	}
	for _, s := range r.Unassumable {
		if !slices.ContainsFunc(r.Blockers, func(b Blocker) bool { return b.Strand == s }) {
			fmt.Fprintf(w, "%s#%s no longer takes %s, so calls that assume that would fail.\n", s.Filter.ResourceType, s.Filter.Relation, s.Form)
		}
	}
	for _, f := range r.Assumable {
		fmt.Fprintf(w, "%s now takes %s, so calls that assume that would no longer fail.\n", nameOf(f.Relation), f.Subject)
	}
	for _, e := range r.Effects {
		e.print(w)
	}
	if r.Verdict() == Unproved {
		r.printUncompared(w)
	}
	fmt.Fprintln(w, r.Verdict())
}

func (r *Report) printUncompared(w io.Writer) {
	for _, m := range r.Redefined {
		fmt.Fprintf(w, "%s means something else, so it may change for calls that assume a parent, a subgroup or a grant. Those were not compared.\n", nameOf(m))
	}
	if slices.ContainsFunc(r.Effects, func(e *Effect) bool { return e.Sampled }) {
		fmt.Fprintln(w, "To examine all objects, give --sample 0 --time 0.")
	}
}

func nameOf(m schema.Member) string { return strings.TrimSuffix(m.Type+"#"+m.Name, "#") }

func (e *Effect) print(w io.Writer) {
	outcome, extent := "is the same", "all"
	if e.changes() {
		outcome = "changes"
	}
	if e.Sampled {
		extent = "a sample of"
	}
	fmt.Fprintf(w, "%s#%s, on %s %s, %s.\n", e.Type, e.Name, extent, count(e.Examined, "object"), outcome)
	if e.Intricate {
		fmt.Fprintln(w, "  The memberships that calls may assume combine in too many ways, so not all were compared.")
	}
	for shift := range shifts {
		if a := e.Assumption(shift); a != nil {
			fmt.Fprintf(w, "  Calls that assume memberships %s, such as:\n    %s on %s, if assumed in %v\n", shift, a.Subject, a.Resource, a.Sets)
		}
		cases := e.Cases(shift)
		if len(cases) == 0 {
			continue
		}
		fmt.Fprintf(w, "  These %s: %s, on %s.\n", shift, count(len(cases), "subject"), count(e.tallies[shift].objects, "object"))
		for _, c := range cases[:min(len(cases), examples)] {
			fmt.Fprintf(w, "    %s on %d, such as %s:%s\n", c.Subject, c.Objects, e.Type, c.Example)
		}
	}
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
