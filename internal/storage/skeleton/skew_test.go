package skeleton_test

import (
	"flag"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

var skewSeeds = flag.Uint64("skews", 16, "how many skewed cases each test takes")

func skewedCase(seed uint64) *randomcase.Skewed {
	return randomcase.GenerateSkewed(seed, randomcase.Options{Now: tuple.TimeOf(time.Now()), ExpireWithin: time.Minute, FailingConditions: seed%5 == 0})
}

func worldOfCase(t *testing.T, c *randomcase.Case) *world {
	w := newWorld(t, roomy)
	w.setSchema(c.Steps[0].Schema.Text)
	w.importRows(distinct(slices.Concat(c.Steps[1].Updates, c.Steps[2].Updates)))
	settle()
	return w
}

// costs returns the steps of each query's pass, once the skeleton has read what earlier passes have asked for.
// It leaves out what takes a walk by design: a subject that is a userset, and naming a cycle through an exclusion.
func (w *world) costs(queries []reference.Query) []randomcase.Cost {
	costs := make([]randomcase.Cost, len(queries))
	for again := true; again; {
		before := w.View(w.head.Snapshot).Layout
		for i, q := range queries {
			if q.Subject.Relation == "" && w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, new(int)}, q, math.MaxInt32) != "error" {
				costs[i].Steps = w.pass.Steps()
			}
			synctest.Wait()
		}
		again = w.View(w.head.Snapshot).Layout != before
	}
	return costs
}

// One side of each check grows tenfold, and the other stays small.
func TestTheStepsOfACheckFollowItsSmallerSide(t *testing.T) {
	const few, floor = 500, 2000
	for seed := range *skewSeeds {
		var cliff error
		synctest.Test(t, func(t *testing.T) {
			cliff = skewedCase(seed).Cliff(few, floor, func(c *randomcase.Case) []randomcase.Cost { return worldOfCase(t, c).costs(c.Queries) })
		})
		if cliff != nil {
			t.Error(cliff)
		}
	}
}

func (w *world) askToClimbAll() {
	for _, r := range w.head.Plan.Relations {
		view := w.View(w.head.Snapshot)
		view.AskToClimb(skeleton.SetIndex(r.Index))
		synctest.Wait()
	}
}

// The skeleton is asked for every way up that it can keep. Checks are then made at the head and just behind it, while
// the grown relationships are deleted and written again, and expire.
func TestClimbsBeyondGroupsMatchTheReference(t *testing.T) {
	climbed, answers := uint64(0), map[string]int{}
	for seed := uint64(0); climbed < *skewSeeds/8; seed++ { // In most cases no check passes what has grown.
		if seed == 10**skewSeeds {
			t.Fatalf("only %d cases completed a climb", climbed)
		}
		synctest.Test(t, func(t *testing.T) {
			c := skewedCase(seed).Grown(300, 40)
			w, rows := worldOfCase(t, c), c.Steps[2].Updates
			w.askToClimbAll()
			for round, queries := range slices.Collect(slices.Chunk(c.Queries, 30)) {
				var edits []tuple.Update
				for i, u := range rows {
					if u.Delete = round%2 == 0; i%7 == round/2 {
						edits = append(edits, u)
					}
				}
				before := w.head
				if round == 1 && seed%2 == 0 {
					w.importRows(edits)
					synctest.Wait()
				} else {
					w.write(edits)
				}
				for _, q := range queries {
					answers[w.compare(before, q)[:2]]++
					answers[w.compare(w.head, q)[:2]]++
				}
				time.Sleep(time.Duration(round) * 10 * time.Second)
				w.write(nil)
			}
			climbed += uint64(min(w.numberedClimbs.Load(), 1))
		})
	}
	if len(answers) < 3 {
		t.Errorf("the answers were only %v", answers)
	}
}
