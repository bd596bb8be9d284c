package router

import (
	"maps"
	"math/rand/v2"
	"testing"
)

// numbered tells checks apart.
type numbered struct {
	nobody
	n uint64
}

func TestAReplyFindsOnlyItsOwnCheck(t *testing.T) {
	const left = 0
	random := rand.New(rand.NewPCG(1, 1))
	var p pending
	owed := map[uint64]uint64{} // The number of the check that each reply is for, or left.
	for n := uint64(1); n < 60_000; n++ {
		adding := 20 + 50*int(n/3000%2) // The link fills and drains by turns.
		switch u := random.IntN(100); {
		case u < adding && len(owed) < 300:
			var lowest uint64
			for _, taken := owed[0]; taken; _, taken = owed[lowest] {
				lowest++
			}
			if id := p.add(&Check{Receiver: numbered{n: n}, target: target{hash: n}}, 0).Query.ID; id != lowest {
				t.Fatalf("check %d got the ID %d, and the lowest that is free is %d", n, id, lowest)
			}
			owed[lowest] = n
		case u < 99:
			id := random.Uint64N(320)
			got, _ := p.answered(id).receiver.(numbered)
			if got.n != owed[id] {
				t.Fatalf("the reply to check %d went to check %d", owed[id], got.n)
			}
			delete(owed, id)
		default:
			for _, k := range p.take(func(k *Check) bool { return k.target.hash%7 == n%7 }) {
				owed[k.Query.ID] = left
			}
			p.trim()
			held, want := map[uint64]uint64{}, maps.Clone(owed)
			for id, k := range p.all() {
				held[uint64(id)] = k.target.hash
			}
			maps.DeleteFunc(want, func(_, n uint64) bool { return n == left })
			if !maps.Equal(held, want) {
				t.Fatalf("it holds %v, and should hold %v", held, want)
			}
		}
	}
}

func TestEndedChecksAreNotKept(t *testing.T) {
	var p pending
	for range maxInFlight {
		p.add(&Check{Receiver: nobody{}, Context: t.Context()}, 0)
	}
	const unanswered = 9
	for id := range uint64(maxInFlight) {
		if id != unanswered {
			p.answered(id)
		}
	}
	p.trim()
	if cap(p.checks) > keptChecks {
		t.Errorf("it keeps room for %d checks", cap(p.checks))
	}
	for id, k := range p.checks[:cap(p.checks)] {
		if kept := k.Context != nil; kept != (id == unanswered) {
			t.Fatalf("the context of check %d is kept: %v", id, kept)
		}
	}
}
