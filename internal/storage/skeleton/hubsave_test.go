package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/saved"
)

// earnHubOnChain writes a chain of groups, and searches it until it has a hub.
func (w *world) earnHubOnChain() []reference.Query {
	const depth = 40
	w.openOffice()
	rows := []string{fmt.Sprintf("group:%d#member@user:ana", depth)}
	for level := range depth {
		rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", level, level+1))
	}
	w.write(testcluster.Touch(rows...))
	settle()
	queries := []reference.Query{query("group:0#member@user:ana")}
	w.earnHubs(queries, 1)
	return queries
}

func (w *world) requireHubAtOnce(queries []reference.Query) {
	w.Helper()
	if _, counts := w.decide(&w.evaluator, w.View(w.head.Snapshot), &inputs{snapshot: w.head, queries: queries}); counts.Hubs == 0 {
		w.Error("the first search after the start crossed no hub")
	}
}

func (w *world) restartFromFile() {
	w.Helper()
	w.restart()
	if settle(); !w.State().Restored {
		w.Fatal("the skeleton was not restored")
	}
}

// A node says that it is healthy once its skeleton is restored, so its checks should be as cheap as before.
func TestARestoredSkeletonHasTheHubsThatItsSearchesHadEarned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		queries := w.earnHubOnChain()
		w.write(testcluster.Touch(separateFolders(3000)...)) // That makes a save due.
		time.Sleep(10 * time.Minute)
		w.restartFromFile()
		w.requireHubAtOnce(queries)
	})
}

func TestHubsAreSavedOnceThoughNothingIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		queries := w.earnHubOnChain()
		time.Sleep(saved.IdlePause + time.Minute)
		w.restartFromFile()
		w.requireHubAtOnce(queries)
		if time.Sleep(2 * saved.IdlePause); w.State().Saves > 0 {
			t.Error("the hubs that it had restored were saved again")
		}
	})
}

// The mesh falls apart after the save, so many of the saved centres no longer lie where they did.
func TestRestoredHubsFollowTheLinksThatWereCutSinceTheSave(t *testing.T) {
	const levels, width = 30, 6
	paths := map[string]int{}
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newSavingWorld(t), random: rand.New(rand.NewPCG(seed, 9)), count: 1, levels: levels, width: width}
			some := m.random.IntN
			m.build()
			var queries []reference.Query
			for i := range 16 {
				m.write(testcluster.Touch(fmt.Sprintf("%s#direct@user:at%d", m.group(0, levels/2+some(levels/2)), i)))
				queries = append(queries, query(fmt.Sprintf("%s#member@user:at%d", m.group(0, some(levels/3)), i)))
			}
			m.earnHubs(queries, 1)
			time.Sleep(saved.IdlePause + time.Minute)
			for range 4 {
				cuts := make([]tuple.Update, len(m.edges)/4)
				for i := range cuts {
					cuts[i] = m.edges[some(len(m.edges))]
					cuts[i].Delete = true
				}
				m.write(distinct(cuts))
				m.restartFromFile()
				if groups, wrong := m.HubGroups(m.View(m.head.Snapshot)); groups == 0 || wrong > 0 {
					t.Fatalf("seed %d: the hubs have %d groups, and %d are wrong", seed, groups, wrong)
				}
				m.compareBatch(m.head, queries, paths)
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "hubs")
}

// A set's index is its relation's place in a plan. Here that of a team's members becomes that of a group's.
func TestASavedHubsCentreDoesNotOutliveItsPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newSavingWorld(t)
		queries := w.earnHubAmongTeams()
		time.Sleep(saved.IdlePause + time.Minute)
		w.setSchema(billsSchema + teamsSchema)
		w.restartFromFile()
		if groups, _ := w.HubGroups(w.View(w.head.Snapshot)); groups > 0 {
			t.Errorf("hubs of %d groups were made from another plan's centres", groups)
		}
		w.holdBatchTo([]string{"yes", "no"}, w.head, append(queries, query("group:board#member@user:eve")), map[string]int{})
	})
}
