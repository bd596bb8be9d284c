package list

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestEditsMatchAMap(t *testing.T) {
	const tags, ids, limit = 3, 12, 8
	payloads := []tuple.Payload{{}, {}, {}, {Expires: 7}, {Caveat: "on_site", Context: "\x00\xff"}}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var l List
		var model [tags]map[ident.ID]tuple.Payload
		var overflowed [tags]bool
		for tag := range model {
			model[tag] = map[ident.ID]tuple.Payload{}
		}
		idOf := func(n uint64) ident.ID { return ident.ID{Hi: n % 3 << 62, Lo: n} }
		for range 60 {
			tag, id := random.IntN(tags), idOf(random.Uint64N(ids))
			e := Edit{Entry{plan.Tag(tag), id, payloads[random.IntN(len(payloads))], limit}, random.IntN(3) == 0}
			undone := Edit{e.Entry, !e.Remove}
			if l = Apply(nil, l, []Edit{undone, e}); e.Remove {
				delete(model[tag], id)
			} else {
				model[tag][id] = e.Payload
			}
			overflowed[tag] = overflowed[tag] || len(model[tag]) > limit

			var b Builder
			for id, payload := range model[tag] {
				b.Add(Entry{e.Tag, id, payload, limit})
			}
			if built := b.Finish().Find(e.Tag); !overflowed[tag] && !reflect.DeepEqual(built, l.Find(e.Tag)) ||
				built.Overflowed() != (len(model[tag]) > limit) || !l.WellFormed() {
				t.Fatalf("seed %d: built %v, but edited to %x", seed, built, l)
			}
			for tag, entries := range model {
				run := l.Find(plan.Tag(tag))
				if run.Overflowed() != overflowed[tag] {
					t.Fatalf("seed %d: overflow is %v", seed, run.Overflowed())
				}
				for n := uint64(0); n < ids && !run.Overflowed(); n++ {
					want, exists := entries[idOf(n)]
					if i, found := run.Search(idOf(n)); found != exists || found && run.Payload(i) != want {
						t.Fatalf("seed %d: entry %d of run %d is wrong in %x", seed, n, tag, l)
					}
				}
			}
		}
	}
}

func TestABuilderMeasuresTheListThatItDoesNotStore(t *testing.T) {
	payloads := []tuple.Payload{{}, {}, {}, {}, {Expires: 7}, {Caveat: "on_site", Context: "\x00\xff"}}
	whole, measuring := Builder{MaxBytes: 3000}, Builder{MaxBytes: 3000}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		measuring.SizeOnly = false
		for tag := range plan.Tag(random.IntN(5)) {
			limit, kinds := []int{30, math.MaxInt}[random.IntN(2)], 1+random.IntN(len(payloads))
			for range random.IntN(70) {
				e := Entry{100 * tag, ident.ID{Hi: random.Uint64()}, payloads[random.IntN(kinds)], limit}
				measuring.SizeOnly = measuring.SizeOnly || random.IntN(20) == 0
				whole.Add(e)
				measuring.Add(e)
			}
		}
		entries, sizeBytes := measuring.Measure()
		if agree, l := measuring.TooLong() == whole.TooLong(), whole.Finish(); !agree || entries != l.Count() || sizeBytes != len(l) {
			t.Fatalf("seed %d: %d entries in %d bytes were measured as %d in %d", seed, l.Count(), len(l), entries, sizeBytes)
		}
		measuring.Finish()
	}
	measuring.SizeOnly = true
	if measuring.Add(Entry{Payload: payloads[5], Limit: 1}); len(measuring.Finish()) > 0 {
		t.Error("it stored an entry")
	}
}

// A list that passes for well formed can be read and edited without a panic, and stays so.
func FuzzWellFormed(f *testing.F) {
	edits := []Edit{{Entry: Entry{Tag: 1, ID: ident.ID{Hi: 1}, Limit: 100}}}
	f.Add([]byte(Apply(nil, nil, edits)))
	f.Add([]byte(Apply(nil, nil, []Edit{edits[0], {Entry: Entry{Tag: 1, Payload: tuple.Payload{Caveat: "c", Context: "x"}, Limit: 100}}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if !List(data).WellFormed() {
			return
		}
		for rest := List(data); len(rest) > 0; {
			var run Run
			run, rest = rest.Next()
			for i := range run.Len() {
				run.Search(run.ID(i))
				run.Payload(i)
			}
		}
		if !Apply(nil, data, edits).WellFormed() {
			t.Fatal("an edit spoiled the list")
		}
	})
}
