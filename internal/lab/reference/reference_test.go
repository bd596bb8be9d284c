package reference_test

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/tuple"
)

const testSchema = `use self
use expiration
definition user {
	permission myself = self
}
caveat first(a int) { 1 / a == 1 }
caveat second(b bool) { b }
definition set {
	relation has: user | user:* | user with first | user with expiration | set#has | set#net | set#has with second
	relation ban: user | user with second | set#net
	relation via: set | set with second | user
	permission net = has - ban
	permission all = via.all(net)
	permission any = via->net
	permission twice = has - (has - twice)
}`

func TestMeaning(t *testing.T) {
	for _, c := range []struct{ name, tuples, query, want string }{
		{"a cycle grants nothing by itself", "set:a#has@set:b#has set:b#has@set:a#has", "set:a#has@user:u", "no"},
		{"a cycle passes a grant round", "set:a#has@set:b#has set:b#has@set:a#has set:b#has@user:u", "set:a#has@user:u", "yes"},
		{"an empty cycle bans nobody", "set:a#has@user:u set:a#ban@set:b#net set:b#has@set:b#net", "set:a#net@user:u", "yes"},
		{"banning oneself is a paradox", "set:a#has@user:u set:a#ban@set:a#net", "set:a#net@user:u", "cycle of [set:a#net set:a#ban]"},
		{"but not for an outsider", "set:a#has@user:u set:a#ban@set:a#net", "set:a#net@user:v", "no"},
		{"nor if the answer is settled anyway", "set:a#has@user:u set:a#ban@set:a#net set:b#has@set:a#net set:b#has@user:u", "set:b#net@user:u", "yes"},
		{"mutual bans are a paradox", "set:a#has@user:u set:b#has@user:u set:a#ban@set:b#net set:b#ban@set:a#net", "set:a#net@user:u", "own negation"},
		{"unless one side is settled", "set:a#has@user:u set:b#has@user:u set:a#ban@set:b#net set:b#ban@set:a#net set:b#ban@user:u", "set:a#net@user:u", "yes"},
		{"two negations do not cancel", "set:a#has@user:u", "set:a#twice@user:u", "own negation"},

		{"a userset is in itself", "", "set:a#net@set:a#net", "yes"},
		{"also beyond an arrow", "set:a#via@set:b", "set:a#any@set:b#has", "yes"},
		{"a wildcard holds no userset", "set:a#has@user:*", "set:a#has@user:u#myself", "no"},
		{"self is the object", "", "user:u#myself@user:u", "yes"},
		{"and no other", "", "user:u#myself@user:v", "no"},

		{"all of nothing is false", "", "set:a#all@user:u", "no"},
		{"any skips a type without the target", "set:a#via@user:x set:a#via@set:b set:b#has@user:u", "set:a#any@user:u", "yes"},
		{"all does not", "set:a#via@user:x set:a#via@set:b set:b#has@user:u", "set:a#all@user:u", "no"},
		{"all needs every caveat", `set:a#via@set:b set:a#via@set:c[second:{"b":false}] set:b#has@user:u set:c#has@user:u`, "set:a#all@user:u", "no"},

		{"missing context is named", "set:a#has@user:u[first] set:a#ban@user:u[second]", "set:a#net@user:u", "conditional [a b]"},
		{"only where it matters", "set:a#has@user:u[first] set:a#has@set:b#has[second]", "set:a#net@user:u", "conditional [a]"},
		{"a sure ban settles it", "set:a#has@user:u[first] set:a#ban@user:u", "set:a#net@user:u", "no"},
		{"a failed caveat is an error", "set:a#has@user:u[first] set:a#ban@user:u[second]", `set:a#net@user:u with {"a":0}`, "division by zero"},
		{"unless the answer is settled anyway", "set:a#has@user:u[first] set:a#has@user:*", `set:a#net@user:u with {"a":0}`, "yes"},
		{"expiry is exact", "set:a#has@user:u[expiration:1970-01-01T00:00:01Z]", "set:a#has@user:u", "no"},
		{"to the microsecond", "set:a#has@user:u[expiration:1970-01-01T00:00:01.000001Z]", "set:a#has@user:u", "yes"},
	} {
		s := scenario.Scenario{Schema: testSchema}
		for text := range strings.FieldsSeq(c.tuples) {
			s.Tuples = append(s.Tuples, tuple.MustParse(text))
		}
		evaluator, err := s.Evaluator(1_000_000)
		if err != nil {
			t.Fatal(err)
		}
		query, err := scenario.ParseQuery(c.query)
		if err != nil {
			t.Fatal(err)
		}
		result, err := evaluator.Check(query)
		got := strings.TrimSuffix(fmt.Sprint(result.Answer, " ", result.Missing), " []")
		if err == nil && got != c.want || err != nil && (len(c.want) <= 3 || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %s, %v; want %s", c.name, got, err, c.want)
		}
	}
}

func TestHistoryTakesRevisionsInAnyOrder(t *testing.T) {
	c := randomcase.Generate(1, randomcase.Options{Steps: 30})
	forwards, backwards := c.History(), reference.New()
	for i := len(c.Steps) - 1; i >= 0; i-- {
		c.Steps[i].Record(backwards, tuple.Revision(i+1))
	}
	for revision := range tuple.Revision(len(c.Steps)) {
		for _, q := range c.Queries {
			want := fmt.Sprint(forwards.At(revision+1, 0).Check(q))
			if got := fmt.Sprint(backwards.At(revision+1, 0).Check(q)); got != want {
				t.Fatalf("%v at %d is %s; want %s", q, revision+1, got, want)
			}
		}
	}
}

func BenchmarkCheckThrough5000Groups(b *testing.B) {
	c := randomcase.Deep(5000)
	evaluator := c.History().At(tuple.Revision(len(c.Steps)-1), 0)
	for b.Loop() {
		if result, err := evaluator.Check(c.Queries[2]); err != nil || result.Answer != reference.Yes {
			b.Fatal(result, err)
		}
	}
}
