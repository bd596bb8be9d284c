package condition

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

func liveBytes() int {
	runtime.GC()
	runtime.GC() // The first leaves what pools hold.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It measures the heap, and so is not parallel.
func TestTheProgramsOfManyConditionsStayWithinTheirBound(t *testing.T) {
	const mostBytes = 2 << 20
	defer KeepProgramsWithin(programs.mostBytes)
	KeepProgramsWithin(mostBytes)
	integer := must.Get(NewType("int", nil))
	few := []Parameter{{"a", integer}, {"l", must.Get(NewType("list", &integer))}}
	many := few
	for i := range 500 {
		many = append(many, Parameter{fmt.Sprint("p", i), integer})
	}
	repeat := func(term, between string, count int) string { return strings.Repeat(term+between, count-1) + term }
	for name, shape := range map[string]struct {
		parameters []Parameter
		source     string
		copies     int
	}{
		"short":      {few, "a == 1", 1200},
		"parameters": {many, "a == 1", 20},
		"a list":     {few, "1 in [" + repeat("a", ",", 1000) + "]", 30},
		"loops":      {few, "a == 1 && " + repeat("l.map(x, x) == l", "&&", 10), 200},
		"a string":   {few, `a == 1 && "" != "` + strings.Repeat("x", 30_000) + `"`, 150},
	} {
		conditions := make([]*Compiled, shape.copies)
		for i := range conditions {
			conditions[i] = Load("c", shape.parameters, shape.source)
		}
		evaluate := func(some []*Compiled) {
			for i, c := range some {
				if got, err := c.Eval("", map[string]any{"a": float64(i % 2), "l": []any{1.0}}); err != nil || got.Holds != (i%2 == 1) {
					t.Fatalf("%s: condition %d gave %+v, %v", name, i, got, err)
				}
			}
		}
		evaluate(conditions[:1]) // CEL's parser learns.
		before := liveBytes()
		evaluate(conditions)
		if grown := liveBytes() - before; grown > mostBytes {
			t.Errorf("%s: the programs take %d bytes", name, grown)
		}
		evaluate(conditions[:shape.copies/4]) // Most of these have been dropped.
	}
}
