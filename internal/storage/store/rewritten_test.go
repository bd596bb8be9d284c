package store

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

// scanWork is what one scan of the documents did.
type scanWork struct{ found, sorted, dead, steps int }

// scanDocs needs all the documents to be in one slot.
func scanDocs(s *Store, at tuple.Revision) (work scanWork) {
	start := scanStart(testCluster, tuple.Filter{ResourceType: "doc"})
	c := must.Get(s.open(selection{at: at, slots: &allSlots, prefix: start, snapshot: true, pace: func() { work.steps++ }}))
	for c.seek(start); c.next(); {
		work.found++
	}
	work.dead = c.dead
	for _, source := range c.all {
		if source.layer == nil && len(source.gathered) > 0 {
			source.seek(start)
			for source.lazy {
				source.load()
			}
			work.sorted = source.written.Len()
		}
	}
	must.Do(c.close())
	return work
}

func TestScansOfRewrittenRowsDoNotGrowDearer(t *testing.T) {
	t.Parallel()
	const live, rounds = 10, 400
	for name, rewrite := range map[string]func(s *Store, round int){
		"touched": func(s *Store, _ int) { writeRange(s, viewer, 0, live, false) },
		"replaced": func(s *Store, round int) {
			writeRange(s, viewer, round*live, (round+1)*live, true)
			writeRange(s, viewer, (round+1)*live, (round+2)*live, false)
		},
	} {
		s, merges, dearest := groupsStore(t), 0, 0
		s.mergeRowsAtLeast = DefaultMergeRows
		for round := range rounds {
			rewrite(s, round)
			work := scanDocs(s, s.Applied())
			if sortedAgain := name == "touched" && work.sorted > live; work.found != live || sortedAgain {
				t.Fatalf("%s: after %d rounds a scan did %+v", name, round, work)
			}
			dearest = max(dearest, work.dead)
			// On a node that is short of time, merges never seem rested.
			if must.Get(s.merger.mergeOnce(t.Context(), false)) != unneeded {
				merges++
			}
		}
		if dearest > live*rounds/3 || merges > rounds/50 {
			t.Errorf("%s: a scan passed over %d versions, and there were %d merges", name, dearest, merges)
		}
	}
}

// The governor can neither interrupt a long step nor charge for all of it, so such scans would take a refill's share.
func TestAScanTakesShortStepsOverRowsThatAreGone(t *testing.T) {
	t.Parallel()
	const versions = 4000
	for name, write := range map[string]func(*Store){
		"deleted": func(s *Store) { writeRange(s, viewer, 0, versions, true) },
		"rewritten": func(s *Store) {
			for range versions / 10 {
				writeRange(s, viewer, 0, 10, false)
			}
		},
	} {
		s := groupsStore(t)
		write(s)
		for _, place := range []string{"memory", "files"} {
			if work := scanDocs(s, s.Applied()); work.steps < versions/256 {
				t.Errorf("%s, in %s: %+v", name, place, work)
			}
			must.Get(s.Sync())
		}
	}

	s := groupsStore(t)
	before := s.Applied()
	writeRange(s, viewer, 0, versions, false)
	must.Do(s.merger.mergeBase(t.Context(), allSlots, func() {}))
	if work := scanDocs(s, before); work.found != 0 || work.steps < versions/256 {
		t.Errorf("not yet written: %+v", work)
	}
}
