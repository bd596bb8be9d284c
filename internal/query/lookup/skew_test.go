package lookup

import (
	"flag"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/lab/reference"
)

var skewSeeds = flag.Uint64("skews", 12, "how many skewed cases each test takes")

// findCliffs counts the rows, reads and checks of some lookups, on an engine whose sizes suit small cases.
// A full page may cost no more as the case grows. Any other lookup may grow with what it follows.
func findCliffs(t *testing.T, limit int, lookup func(*world, reference.Query) lister, followed func(*world, reference.Query) int) {
	const few, floor, queries = 100, 1000, 12
	for seed := range *skewSeeds {
		err := randomcase.GenerateSkewed(seed, randomcase.Options{Now: now}).Cliff(few, floor, func(c *randomcase.Case) (costs []randomcase.Cost) {
			w := worldOf(c, len(c.Steps))
			for _, q := range c.Queries[:queries] {
				e, found, cost := w.engine(), 0, randomcase.Cost{}
				e.sizes.patience, e.sizes.firstRows, e.sizes.laterRows, e.sizes.chunk = 256, 8, 16, 8
				before := w.uses.Load() + w.rows.Load()
				if lookup(w, q)(e, Page{Limit: limit}, func(Found) error { found++; return nil }) == nil {
					cost.Steps = int(w.uses.Load() + w.rows.Load() - before)
				}
				if limit == 0 || found < limit {
					cost.Followed = followed(w, q)
				}
				costs = append(costs, cost)
			}
			return costs
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestResourcesCostNoMoreThanTheirPageOrCheckingTheirType(t *testing.T) {
	for _, limit := range []int{0, 3} {
		findCliffs(t, limit, func(w *world, q reference.Query) lister { return w.resources(t, q) },
			func(w *world, q reference.Query) int { return len(w.ids(q.Resource.Type)) })
	}
}

// A userset, a wildcard or the schema's self takes a walk of all that lies below the resource.
func TestSubjectsCostNoMoreThanCheckingAllThatAreNamed(t *testing.T) {
	findCliffs(t, 0, func(w *world, q reference.Query) lister { return w.subjects(t, q) }, func(w *world, q reference.Query) (named int) {
		q.Subject.ID = unnamedID
		unnamed, err := w.Check(q)
		_, counts := censusOfSubjects(w.Schema, SubjectsQuery{Resource: q.Resource, Permission: q.Permission, SubjectType: q.Subject.Type, SubjectRelation: q.Subject.Relation})
		if !counts || err != nil || unnamed.Answer != reference.No {
			return len(w.objects)
		}
		return len(w.ids(q.Subject.Type))
	})
}
