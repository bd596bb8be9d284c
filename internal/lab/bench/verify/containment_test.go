package verify

import (
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The reference evaluator must say the same with the climb as it does alone. Every tenth write is then given an
// unknown outcome, and an answer that is still sure must be right both with those writes and without them.
func TestTheClimbAgreesWithTheReferenceEvaluator(t *testing.T) {
	for name, scenarios := range map[string][]string{"mesh-tangled": {workload.WideGroup}, "bindings": nil} {
		w, err := workload.New(workload.Spec{Workload: name, Seed: 5, Tuples: 10_000})
		if err != nil {
			t.Fatal(err)
		}
		compiled, _ := schema.Compile(w.Schema())
		traffic, _ := w.Traffic(scenarios, 1)
		random, streams := rand.New(rand.NewPCG(1, 2)), traffic.Streams(1)
		var writes []workload.Write
		record := &history.Record{}
		for i := range 300 {
			writes = append(writes, w.Write(workload.Edit{Draw: random.Uint64N(40), Action: streams[i%len(streams)].Action, Undo: i%7 == 0}))
			record.Checks = append(record.Checks, history.Check{Query: writes[i].Probe}, history.Check{Query: traffic.Query(random.Uint64())})
		}
		// judge gives every tenth write the revision that it is told to, and its own if that is zero.
		judge := func(tenth tuple.Revision, climbs bool) func(workload.Query, moment) (history.Answer, bool) {
			v := &verifier{world: w, schema: compiled}
			v.overlay = newOverlay(w, &history.State{}, len(writes), func(i int) ([]workload.Update, stamp) {
				if i%10 == 0 && tenth != 0 {
					return writes[i].Updates, stamp{revision: tenth}
				}
				return writes[i].Updates, stamp{revision: tuple.Revision(i + 1)}
			})
			if climbs {
				v.containment = newContainment(v.overlay, []*history.Record{record})
			}
			return func(q workload.Query, m moment) (history.Answer, bool) {
				data := &view{overlay: v.overlay, moment: m, user: q.Subject}
				answer, err := v.evaluate(data, q)
				if err != nil {
					t.Fatal(err)
				}
				return answer, !data.unsure
			}
		}
		plain, without, climbing, doubting := judge(0, false), judge(unplaced-1, false), judge(0, true), judge(unplaced, true)
		allowed, undecided := 0, 0
		for _, c := range record.Checks {
			m := moment{revision: tuple.Revision(random.IntN(len(writes)))}
			want, _ := plain(c.Query, m)
			if got, sure := climbing(c.Query, m); got != want || !sure {
				t.Fatalf("%s: %+v at %d is %s with the climb, and %s without", name, c.Query, m.revision, got, want)
			}
			other, _ := without(c.Query, m)
			if got, sure := doubting(c.Query, m); !sure {
				undecided++
			} else if got != want || got != other {
				t.Fatalf("%s: %+v at %d is surely %s, and may be %s or %s", name, c.Query, m.revision, got, want, other)
			}
			if want == history.Allowed {
				allowed++
			}
		}
		if n := len(record.Checks); allowed < n/4 || allowed > n*9/10 || undecided == 0 || undecided > n/2 {
			t.Errorf("%s: of %d checks, %d are allowed and %d undecided", name, n, allowed, undecided)
		}
	}
}
