package randomcase_test

import (
	"reflect"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

const now = tuple.Time(1_800_000_000_000_000)

var everything = randomcase.Options{Now: now, ExpireWithin: time.Second, FailingConditions: true}

func TestASeedDecidesTheCase(t *testing.T) {
	a, b := randomcase.Generate(7, everything), randomcase.Generate(7, everything)
	if a.Describe(len(a.Steps)) != b.Describe(len(b.Steps)) || !reflect.DeepEqual(a.Queries, b.Queries) {
		t.Error("one seed gave two cases")
	}
}

func TestEveryStepIsAValidWrite(t *testing.T) {
	cases := append(randomcase.Shapes(), randomcase.Deep(600), randomcase.Wide())
	for seed := range uint64(200) {
		cases = append(cases, randomcase.Generate(seed, everything))
	}
	for _, c := range cases {
		var current *schema.Schema
		for i, step := range c.Steps {
			if step.Schema != nil {
				if strands, err := schema.Stranded(current, step.Schema, schema.Free); err != nil || len(strands) > 0 {
					t.Fatalf("%s, step %d strands %v: %v", c.Name, i, strands, err)
				}
				current = step.Schema
			}
			seen := map[tuple.Key]bool{}
			for _, u := range step.Updates {
				if err := current.CheckUpdate(u); err != nil || seen[u.Key] || len(seen) == 1000 {
					t.Fatalf("%s, step %d: %v is repeated, one too many or invalid: %v", c.Name, i, u, err)
				}
				seen[u.Key] = true
			}
		}
	}
}

// A generator whose checks nearly all say no would let any evaluator pass.
func TestOutcomesAreMixed(t *testing.T) {
	mixed := outcomes(everything)
	t.Log(mixed)
	for outcome, least := range map[string]int{"yes": 2400, "no": 2400, "conditional": 120, "FailedPrecondition": 24, "InvalidArgument": 24} {
		if mixed[outcome] < least {
			t.Errorf("%d checks gave %q; want at least %d", mixed[outcome], outcome, least)
		}
	}
	if plain := outcomes(randomcase.Options{Acyclic: true, NoConditions: true}); len(plain) != 2 {
		t.Errorf("without cycles and conditions the outcomes are %v; want only yes and no", plain)
	}
}

func outcomes(options randomcase.Options) map[string]int {
	counts := map[string]int{}
	for seed := range uint64(200) {
		c := randomcase.Generate(seed, options)
		evaluator := c.History().At(tuple.Revision(len(c.Steps)), now)
		for _, q := range c.Queries {
			if result, err := evaluator.Check(q); err != nil {
				counts[status.Code(err).String()]++
			} else {
				counts[result.Answer.String()]++
			}
		}
	}
	return counts
}
