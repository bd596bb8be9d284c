package reference_test

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/scenario"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestConformance(t *testing.T) {
	for _, s := range scenario.Conformance(t) {
		t.Run(s.Name, func(t *testing.T) {
			evaluator, err := s.Evaluator(tuple.TimeOf(time.Now()))
			if err != nil {
				t.Fatal(err)
			}
			for _, a := range s.Assertions {
				if got, err := evaluator.Check(a.Query); err != nil || got.Answer != a.Want {
					t.Errorf("line %d: %v = %v, %v; want %v", a.Line, a.Query, got, err, a.Want)
				}
			}
		})
	}
}
