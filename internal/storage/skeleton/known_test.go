package skeleton_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/skeleton"
)

const onlyGroups = "definition user {}\ndefinition group { relation member: user | group#member }"

// largeNodeWith returns a world whose keeper has read some rows, and has no more room for charges than a large one.
func largeNodeWith(t *testing.T, maxBytes int, rows []tuple.Update) *world {
	w := newWorld(t, maxBytes)
	w.ChargeAsIfLarge()
	w.setSchema(onlyGroups)
	w.history.Apply(w.head.Revision, rows)
	w.Reset(w.head.Snapshot)
	settle()
	return w
}

func TestAChainOfGroupsFitsWhereATreeOfAsManyDoes(t *testing.T) {
	knownbug.Expect(t, "deep-chain-left-out-of-skeleton", "the chain is left out", func(t *testing.T) {
		stateOf := func(children, maxBytes int) (state skeleton.State) {
			var rows []string
			for i := range 100_000 {
				rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", i/children, i+1))
			}
			slices.Reverse(rows)
			synctest.Test(t, func(t *testing.T) { state = largeNodeWith(t, maxBytes, testcluster.Touch(rows...)).State() })
			return state
		}
		maxBytes := stateOf(1, roomy).Bytes * 6 / 5
		if tree := stateOf(2, maxBytes); tree.Omitted > 0 {
			t.Fatalf("with a tree the skeleton is %+v", tree)
		}
		if chain := stateOf(1, maxBytes); chain.Omitted > 0 {
			t.Errorf("the chain is left out of %d bytes, where it would leave a sixth free", maxBytes)
		}
	})
}

func TestASkeletonThatIsOverHalfFullServesWhileItShedsDeletedObjects(t *testing.T) {
	knownbug.Expect(t, "half-full-skeleton-is-absent", "the node has no skeleton", func(t *testing.T) {
		inOffice(t, 2<<20, func(w *world) {
			w.stop()
			w.write(testcluster.Touch(separateFolders(18_000)...))
			w.start()
			settle()
			w.slow.Store(true)
			defer w.slow.Store(false)
			for second := range 300 {
				w.comeAndGo(shares(fmt.Sprint(second), 100))
				time.Sleep(time.Second)
				if synctest.Wait(); w.State().Bare {
					w.Errorf("after %d s the node has no skeleton: %+v", second, w.State())
					return
				}
			}
		})
	})
}

func TestGroupsThatJoinAllHierarchiesLeaveDenialsCheap(t *testing.T) {
	knownbug.Expect(t, "joined-hierarchies-make-denials-dear", "denials take", func(t *testing.T) {
		const hierarchies, depth, width, shared = 20, 10, 30, 100
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, roomy), rand.New(rand.NewPCG(1, 2))
			w.setSchema(onlyGroups)
			var apart, joining []string
			for h := range hierarchies {
				for i := range depth * width {
					group := fmt.Sprintf("group:%d-%d#member", h, i)
					joining = append(joining, fmt.Sprintf("group:above%d#member@%s", random.IntN(shared), group),
						fmt.Sprintf("%s@group:below%d#member", group, random.IntN(shared)))
					if i >= (depth-1)*width {
						apart = append(apart, fmt.Sprintf("%s@user:%d", group, h))
						continue
					}
					for _, child := range random.Perm(width)[:3] {
						apart = append(apart, fmt.Sprintf("%s@group:%d-%d#member", group, h, (i/width+1)*width+child))
					}
				}
			}
			stepsAfter := func(rows []string) (steps int) {
				w.importRows(testcluster.Touch(rows...))
				for range 3 { // The last finds whatever the first two have had the skeleton prepare.
					time.Sleep(time.Minute)
					steps = 0
					for h := range hierarchies {
						q := query(fmt.Sprintf("group:%d-0#member@user:%d", h, (h+1)%hierarchies))
						if got := w.walk(&w.pass, w.View(w.head.Snapshot), source{w.head, &w.gets}, q, math.MaxInt32); got != "no" {
							t.Fatalf("%v is %s", q, got)
						}
						steps += w.pass.Steps()
					}
				}
				return steps
			}
			if before, after := stepsAfter(apart), stepsAfter(joining); after > 3*before {
				t.Errorf("denials take %d steps, and took %d while the hierarchies were apart", after, before)
			}
		})
	})
}
