package verify

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// randomRecord has writes that are made, undone and lost, and random answers and reads about what any of them changed.
func randomRecord(w *workload.World, random *rand.Rand) *history.Record {
	traffic, _ := w.Traffic(nil, 1)
	r, streams := &history.Record{Spec: w.Spec()}, traffic.Streams(1)
	for range 600 {
		r.End.Revision += 1 + tuple.Revision(random.IntN(2))
		write := history.Write{Edit: workload.Edit{Draw: random.Uint64N(40), Action: streams[random.IntN(len(streams))].Action}, Revision: r.End.Revision}
		if write.Edit.Undo = random.IntN(3) == 0; random.IntN(100) == 0 {
			write.Revision = 0
		}
		r.Writes = append(r.Writes, write)
	}
	for _, write := range r.Writes {
		made := w.Write(write.Edit)
		r.Reads = append(r.Reads, history.Read{Tuple: made.Updates[0].Tuple, Present: random.IntN(2) == 0})
		r.Checks = append(r.Checks, history.Check{Query: made.Probe, Revision: tuple.Revision(random.Uint64N(uint64(r.End.Revision) + 1)), Answer: history.Allowed})
	}
	return r
}

func TestTheSizeOfTheWindowsChangesNoVerdict(t *testing.T) {
	for seed, name := range []string{"quillhouse", "bindings"} {
		w, err := workload.New(workload.Spec{Workload: name, Seed: 1, Tuples: 10_000})
		if err != nil {
			t.Fatal(err)
		}
		record := randomRecord(w, rand.New(rand.NewPCG(uint64(seed), 1)))
		judge := func(writesAtOnce int) (*Result, *history.State) {
			state := &history.State{}
			result, err := runInWindows(w, state, []*history.Record{record}, writesAtOnce)
			if err != nil {
				t.Fatal(err)
			}
			byTuple := func(a, b workload.Tuple) int {
				return cmp.Or(cmp.Compare(a.Resource, b.Resource), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Form, b.Form))
			}
			slices.SortFunc(state.Changed, func(a, b workload.Update) int { return byTuple(a.Tuple, b.Tuple) })
			slices.SortFunc(state.Unsure, byTuple)
			result.Examples = nil
			return result, state
		}
		want, wantState := judge(len(record.Writes))
		if want.Violations[WrongAnswer] == 0 || want.Violations[LostWrite] == 0 || want.Violations[WrongAnswer] == want.Compared() {
			t.Fatalf("%s: the record has too few kinds of verdict: %+v", name, want)
		}
		for _, writesAtOnce := range []int{53, 299} {
			if got, state := judge(writesAtOnce); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(state, wantState) {
				t.Errorf("%s in windows of %d: got %+v and %d changes, want %+v and %d", name, writesAtOnce, got, len(state.Changed), want, len(wantState.Changed))
			}
		}
	}
}
