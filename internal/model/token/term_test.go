package token

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/tuple"
)

// modelLog is a log whose records are all different, in every copy. The record of revision 1 is the first.
type modelLog struct {
	records []uint64
	terms   Terms
	epochs  int
	// lasting is set once the format has been raised to 5.
	lasting bool
}

func (l *modelLog) head() tuple.Revision { return tuple.Revision(len(l.records)) }

func (l *modelLog) write(random *rand.Rand) {
	for range 1 + random.IntN(5) {
		l.records = append(slices.Clip(l.records), random.Uint64())
	}
}

func (l *modelLog) elect(random *rand.Rand) {
	last := l.terms.Last()
	l.terms = l.terms.Then(Term{First: l.head() + 1, Epoch: last.Epoch, Number: last.Number + 1 + random.Uint32N(3), Lasting: l.lasting})
	l.write(random)
}

func (l *modelLog) startCold(random *rand.Rand) {
	l.terms = l.terms.Then(Term{First: l.head() + 1, Epoch: EpochID(random.Uint32())})
	l.epochs++
	l.write(random)
	l.elect(random)
}

type modelToken struct {
	Stamp
	record uint64
}

func (l *modelLog) issue(revision tuple.Revision) modelToken {
	return modelToken{l.terms.Stamp(revision), l.records[revision-1]}
}

func (l *modelLog) holds(t modelToken) bool {
	return t.Revision <= l.head() && l.records[t.Revision-1] == t.record
}

// rollBackOften returns a log that was put back several times, each after few or very many elections, and all its tokens.
func rollBackOften(random *rand.Rand) (log modelLog, tokens []modelToken) {
	goOn := func() {
		for range 1 + random.IntN([]int{3, 3 * RecentTerms}[random.IntN(2)]) {
			from := log.head()
			for log.elect(random); from < log.head(); from++ {
				tokens = append(tokens, log.issue(from+1))
			}
		}
	}
	log.write(random)
	tokens = append(tokens, log.issue(1)) // As of an earlier release.
	for range 5 {
		goOn()
		copied := log
		copied.write(random) // The next leader replaces these.
		goOn()
		// A watch names old records anew, perhaps by a merged term.
		for revision := range log.head() {
			if again := log.issue(revision + 1); !copied.holds(again) {
				tokens = append(tokens, again)
			}
		}
		log = copied
		log.startCold(random)
	}
	goOn()
	for revision := range log.head() {
		tokens = append(tokens, log.issue(revision+1))
	}
	goOn()
	return log, tokens
}

func TestExactlyTheTokensOfKeptRecordsPassHoweverManyTermsFollow(t *testing.T) {
	for seed := range uint64(30) {
		log, tokens := rollBackOften(rand.New(rand.NewPCG(seed, 0)))
		if most := RecentTerms + 1 + log.epochs; len(log.terms) > most {
			t.Errorf("seed %d: the list has %d terms, want at most %d", seed, len(log.terms), most)
		}
		for _, token := range tokens {
			if got, want := log.terms.Has(token.Stamp), log.holds(token); got != want || log.terms.Expects(token.Stamp) != want {
				t.Fatalf("seed %d: Has(%v) is %v, and Expects is %v, want %v", seed, token.Stamp, got, log.terms.Expects(token.Stamp), want)
			}
		}
	}
}

func TestExactlyTheTokensThatABackupHoldsPassAfterARestore(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, tokens := rollBackOften(random)
		var before Lineage
		if seed%2 == 0 {
			before, _ = before.Then(unrestored.Encode(ours, Stamp{Revision: 1000}))
		}
		backup := []tuple.Revision{log.head(), tuple.Revision(1 + random.IntN(len(log.records)))}[random.IntN(2)]
		restored, err := before.With(theirs, log.terms, backup).Then(before.Encode(theirs, log.terms.Stamp(backup)))
		if err != nil {
			t.Fatal(err)
		}
		for _, token := range tokens {
			_, err := restored.AtLeast(ours, before.Encode(theirs, token.Stamp))
			if want := log.holds(token) && token.Revision <= backup; (err == nil) != want {
				t.Fatalf("seed %d: with a backup at revision %d, %v gave %v", seed, backup, token.Stamp, err)
			}
		}
	}
}

func TestAListThatLagsExpectsLaterTermsAndCatchesUpByThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var log modelLog
	log.write(random)
	log.startCold(random)
	var earlier []Terms
	for range 3 * RecentTerms {
		earlier = append(earlier, log.terms)
		log.elect(random)
	}
	for i, lagging := range earlier {
		if at := log.terms.Stamp(log.head()); lagging.Has(at) || !lagging.Expects(at) {
			t.Errorf("list %d does not wait for %v", i, at)
		}
		if got := lagging.Then(log.terms.Since(lagging.Last().First)...); !slices.Equal(got, log.terms) {
			t.Errorf("list %d became %v, want %v", i, got, log.terms)
		}
	}
}

func BenchmarkTermsHas(b *testing.B) {
	log, _ := rollBackOften(rand.New(rand.NewPCG(1, 0)))
	for _, revision := range []tuple.Revision{log.head(), log.head() / 2} {
		b.Run(fmt.Sprint(log.head()-revision, " revisions old"), func(b *testing.B) {
			for at := log.terms.Stamp(revision); b.Loop(); {
				log.terms.Has(at)
			}
		})
	}
}

func TestALineageMovedToARevisionIsThatOfABackupThere(t *testing.T) {
	for seed := range uint64(10) {
		log, _ := rollBackOften(rand.New(rand.NewPCG(seed, 0)))
		before, _ := Lineage("").Then(unrestored.Encode(ours, Stamp{Revision: 1000}))
		backupAt := func(revision tuple.Revision) Lineage {
			l, _ := before.With(theirs, log.terms, revision).Then(before.Encode(theirs, log.terms.Stamp(revision)))
			return l
		}
		for revision := tuple.Revision(1); revision <= log.head(); revision++ {
			startOfTerm := max(log.terms.Through(revision).Last().First, 1)
			for _, from := range []tuple.Revision{log.head(), startOfTerm} {
				if backupAt(from).Through(before.offset()+revision) != backupAt(revision) {
					t.Fatalf("seed %d: the lineage of revision %d was moved wrongly to %d", seed, from, revision)
				}
			}
		}
	}
}

// Each copy commits records that the log then replaces, and gives out their tokens.
func TestNoCopysTokenPassesAtTheLogOrAfterItsRestore(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		log, _ := rollBackOften(random)
		log.lasting = true
		log.elect(random)
		var tokens []modelToken
		for range 3 * RecentTerms {
			copied := log
			copied.write(random)
			tokens = append(tokens, copied.issue(copied.head()), log.issue(log.head()))
			if log.elect(random); random.IntN(20) == 0 {
				log.startCold(random)
			}
		}
		log.records = append(log.records, make([]uint64, 5)...)
		restored, err := unrestored.With(theirs, log.terms, log.head()).Then(unrestored.Encode(theirs, log.terms.Stamp(log.head())))
		if err != nil {
			t.Fatal(err)
		}
		for _, token := range tokens {
			_, err := restored.AtLeast(ours, unrestored.Encode(theirs, token.Stamp))
			if want := log.holds(token); log.terms.Has(token.Stamp) != want || (err == nil) != want {
				t.Fatalf("seed %d: the log holds %v: %v, but Has is %v, and a restore gives %v", seed, token.Stamp, want, log.terms.Has(token.Stamp), err)
			}
		}
	}
}

func TestAListThatLagsAcrossTheRaiseOfTheFormatCatchesUp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var log modelLog
	var earlier []Terms
	for i := range 4 * RecentTerms {
		earlier, log.lasting = append(earlier, log.terms), i > 2*RecentTerms
		if log.elect(random); i%50 == 0 {
			log.startCold(random)
		}
	}
	for i, lagging := range earlier {
		if got := lagging.Then(log.terms.Since(lagging.Last().First)...); !slices.Equal(got, log.terms) {
			t.Errorf("list %d became %v, want %v", i, got, log.terms)
		}
	}
}

func TestListsOfAnyLengthAreStoredAndThoseOfFormat4AsBefore(t *testing.T) {
	type released struct {
		First, Epoch, Number uint64
		Merged               bool
	}
	old := Terms{{First: 1, Number: 9, Merged: true}, {First: 5, Epoch: 7}}
	want, _ := cbor.Marshal([]released{{1, 0, 9, true}, {5, 7, 0, false}})
	if got, err := cbor.Marshal(old); err != nil || !slices.Equal(got, want) {
		t.Errorf("a list of format 4 is stored as %x (%v), want %x", got, err, want)
	}
	long := slices.Clone(old)
	for i := range uint32(200_000) { // More than the elements that CBOR reads by default.
		long = append(long, Term{First: tuple.Revision(6 + i), Epoch: 7, Number: 10 + i, Lasting: true})
	}
	for _, terms := range []Terms{nil, old, long} {
		var got Terms
		stored, err := cbor.Marshal(terms)
		if err = errors.Join(err, cbor.Unmarshal(stored, &got)); err != nil || !slices.Equal(got, terms) {
			t.Errorf("a list of %d terms was read back with %d: %v", len(terms), len(got), err)
		}
	}
}

func TestTermsThatFollowOneSnapshotOfMemoryAreToldApartAndExpected(t *testing.T) {
	for _, raft := range []uint64{1, raftNumbers - 2} {
		last := Term{First: 10, Epoch: 0x9e3779b9, Number: Term{}.Draw(raft, 77), Lasting: true}
		seen := map[Stamp]bool{Terms{last}.Stamp(20): true}
		for elections := range uint64(maxDrawnAhead + 1) {
			for random := range uint32(draws - 1) {
				at := Terms{last, {First: 20, Epoch: last.Epoch, Number: last.Draw(raft+elections, random)}}.Stamp(20)
				if expected := (Terms{last}).Expects(at); seen[at] || expected != (elections > 0) {
					t.Fatalf("%d elections after %d, draw %d was seen before: %t, and is expected: %t", elections, raft, random, seen[at], expected)
				}
				seen[at] = true
			}
		}
	}
}
