package preview_test

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/cli/preview"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// edits holds a pattern and its replacement for each kind of change.
var edits = [][2]string{
	{` \+ `, " & "}, {` [+&] `, " - "}, {` [-&] `, " + "}, {` [-+&] [a-z>-]+\b`, ""}, {`= (.*)`, "= ($1) - banned"},
	{`(\w+)->(\w+)`, "$1.all($2)"}, {`(\w+)\.all\((\w+)\)`, "$1->$2"}, {`\((\w+) ([+&]) (\w+)\)`, "($3 $2 $1)"},
	{` \| [\w#:* ]*[\w*]`, ""}, {`: [\w#:* ]+\|`, ":"}, {`(parent|scope): [\w# ]+\|`, "$1:"}, {`relation (\w+): .*`, "permission $1 = nil"},
	{`permission .*`, ""}, {`(definition \w+ \{)\n`, "$1 permission admin = self\n"}, {`level < 3`, "level >= 3"}, {`tag in tags`, "!(tag in tags)"},
}

// edited returns a schema with one change that a server could take.
func edited(r *rand.Rand, old *schema.Schema) *schema.Schema {
	for {
		edit := edits[r.IntN(len(edits))]
		pattern := regexp.MustCompile(edit[0])
		if all := pattern.FindAllStringSubmatchIndex(old.Text, -1); all != nil {
			at := all[r.IntN(len(all))]
			next, err := schema.Compile(old.Text[:at[0]] + string(pattern.ExpandString(nil, edit[1], old.Text, at)) + old.Text[at[1]:])
			if err == nil && next.CheckArrows() == nil {
				return next
			}
		}
	}
}

// change is some rows under two schemas.
type change struct {
	old, next *schema.Schema
	rows      []tuple.Update
}

// with returns an evaluator for each schema, in which a subject is in some more sets.
func (c change) with(subject tuple.Subject, sets []tuple.Subject) (evaluators [2]reference.Evaluator) {
	for i, s := range []*schema.Schema{c.old, c.next} {
		h := reference.New()
		h.SetSchema(1, s)
		h.Apply(1, slices.DeleteFunc(slices.Clone(c.rows), func(u tuple.Update) bool { return s.CheckUpdate(u) != nil }))
		for _, set := range sets {
			h.Apply(2, []tuple.Update{joining(subject, set)})
		}
		evaluators[i] = h.At(2, 0)
	}
	return evaluators
}

func joining(subject, set tuple.Subject) tuple.Update {
	return tuple.Update{Tuple: tuple.Tuple{Key: tuple.Key{Resource: set.Object, Relation: set.Relation, Subject: subject}}}
}

func answers(evaluators [2]reference.Evaluator, q reference.Query) (both [2]reference.Answer) {
	for i, e := range evaluators {
		result, err := e.Check(q)
		if both[i] = result.Answer; err != nil {
			both[i] = reference.Conditional
		}
	}
	return both
}

var stranger = tuple.Subject{Object: tuple.Object{Type: "user", ID: "stranger"}}

// shifted finds, by checking, a query for each name of both schemas whose answer differs.
func (c change) shifted(r *rand.Rand) map[schema.Member]reference.Query {
	objects, found := []tuple.Object{stranger.Object}, map[schema.Member]reference.Query{}
	for _, u := range c.rows {
		for _, o := range []tuple.Object{u.Resource, u.Subject.Object} {
			if o.ID != tuple.Wildcard && !slices.Contains(objects, o) {
				objects = append(objects, o)
			}
		}
	}
	checkAll := func(subject tuple.Subject, sets []tuple.Subject) {
		evaluators := c.with(subject, sets)
		for _, o := range objects {
			for _, relation := range c.old.Definition(o.Type).Relations {
				m, q := schema.Member{Type: o.Type, Name: relation.Name}, reference.Query{Resource: o, Permission: relation.Name, Subject: subject}
				if _, known := found[m]; known || c.next.Member(m) == nil || slices.ContainsFunc(sets, func(set tuple.Subject) bool { return set.Object == o }) {
					continue
				}
				if both := answers(evaluators, q); both[0] != both[1] {
					found[m] = q
				}
			}
		}
	}
	for _, o := range objects {
		subject := tuple.Subject{Object: o}
		checkAll(subject, nil)
		for try := 0; try < 4 && o.Type == "user"; try++ {
			var sets []tuple.Subject
			for range 8 {
				set := tuple.Subject{Object: objects[r.IntN(len(objects))], Relation: []string{"member", "editor", "viewer", "banned"}[r.IntN(4)]}
				if c.old.CheckUpdate(joining(subject, set)) == nil && c.next.CheckUpdate(joining(subject, set)) == nil {
					sets = append(sets, set)
				}
			}
			checkAll(subject, sets)
		}
	}
	return found
}

func TestAPlanNamesEveryPermissionThatAnyEditChangesAndItsExamplesAreTrue(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		client, verdicts, examples := cluster.Nodes[0].Client(), map[preview.Verdict]int{}, 0
		for seed := range uint64(36) {
			r, steps := rand.New(rand.NewPCG(seed, 1)), randomcase.Generate(seed, randomcase.Options{NoConditions: seed%3 == 0}).Steps
			c := change{old: steps[0].Schema, rows: steps[1].Updates}
			if c.old.CheckArrows() != nil {
				continue
			}
			if seed%2 == 0 { // Nearly all memberships come with the calls.
				c.rows = slices.DeleteFunc(c.rows, func(u tuple.Update) bool { return u.Subject.Type == "user" && r.IntN(8) > 0 })
			}
			client.MustWriteSchema(c.old.Text)
			client.MustWrite(c.rows)
			for range 4 {
				c.next = edited(r, c.old)
				report := must.Get(preview.Plan(t.Context(), client.Conn, c.next, preview.Limits{}))
				missed := c.shifted(r)
				if verdicts[report.Verdict()]++; len(missed) > 0 && report.Verdict() < preview.Changes {
					t.Errorf("seed %d: %v", seed, report.Verdict())
				}
				for _, e := range report.Effects {
					if e.Sampled || e.Intricate {
						t.Errorf("seed %d: %v was not compared in full", seed, e.Member)
					}
					for shift := preview.Lose; shift <= preview.MayDiffer; shift++ {
						a := e.Assumption(shift)
						if a != nil || len(e.Cases(shift)) > 0 {
							delete(missed, e.Member)
						}
						if a == nil {
							continue
						}
						if examples++; a.Subject.ID == tuple.Wildcard {
							a.Subject.ID = stranger.ID
						}
						both := answers(c.with(a.Subject, a.Sets), reference.Query{Resource: a.Resource, Permission: e.Name, Subject: a.Subject})
						if shift == preview.MayLose {
							slices.Reverse(both[:])
						}
						if both[0] == reference.Yes || both[1] == reference.No {
							t.Errorf("seed %d: it is not true of %v that %+v %v", seed, e.Member, a, shift)
						}
					}
				}
				if len(missed) > 0 {
					t.Fatalf("seed %d: the plan misses %v from\n%s\nto\n%s\nwith %v", seed, missed, c.old.Text, c.next.Text, c.rows)
				}
			}
			for i := range c.rows {
				c.rows[i] = tuple.Update{Tuple: tuple.Tuple{Key: c.rows[i].Key}, Delete: true}
			}
			client.MustWrite(c.rows)
		}
		if min(verdicts[preview.NoChange], verdicts[preview.Changes], verdicts[preview.Blocked], examples) < 10 || verdicts[preview.Unproved] > verdicts[preview.NoChange] {
			t.Errorf("the verdicts were %v, with %d examples of assumed memberships", verdicts, examples)
		}
	})
}

// differences counts the checks that the old schema answers, and the new one fails or answers otherwise, if the rows are assumed.
func (c change) differences(queries []reference.Query) (count int) {
	if slices.ContainsFunc(c.rows, func(u tuple.Update) bool { return c.next.CheckUpdate(u) != nil }) {
		return 1
	}
	evaluators := c.with(tuple.Subject{}, nil)
	for _, q := range queries {
		for _, relation := range c.old.Definition(q.Resource.Type).Relations {
			q.Permission = relation.Name
			if before, err := evaluators[0].Check(q); err == nil {
				if after, err := evaluators[1].Check(q); err != nil || after.Answer != before.Answer {
					count++
				}
			}
		}
	}
	return count
}

// Nothing is stored, so every parent, subgroup and grant comes with the calls.
func TestAPlanThatPassesHoldsWhateverCallsAssume(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		client, passed, caught := cluster.Nodes[0].Client(), 0, 0
		for seed := range uint64(120) {
			r, generated := rand.New(rand.NewPCG(seed, 2)), randomcase.Generate(seed, randomcase.Options{NoConditions: seed%3 == 0})
			c := change{old: generated.Steps[0].Schema}
			if c.old.CheckArrows() != nil {
				continue
			}
			c.rows = slices.DeleteFunc(generated.Steps[1].Updates, func(u tuple.Update) bool { return u.Caveat != "" })
			client.MustWriteSchema(c.old.Text)
			for range 10 {
				c.next = edited(r, c.old)
				report := must.Get(preview.Plan(t.Context(), client.Conn, c.next, preview.Limits{}))
				switch differences := c.differences(generated.Queries); {
				case report.Verdict() == preview.NoChange && differences > 0:
					t.Fatalf("seed %d: the plan passes\n%s\nto\n%s\nthough calls may assume %v", seed, c.old.Text, c.next.Text, c.rows)
				case report.Verdict() == preview.NoChange:
					passed++
				case differences > 0:
					caught++
				}
			}
		}
		if min(passed, caught) < 100 {
			t.Errorf("%d plans passed, and %d were right not to", passed, caught)
		}
	})
}
