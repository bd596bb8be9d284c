package skeleton_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

// earnHubs repeats a batch until so many of its searches cross hubs.
func (w *world) earnHubs(queries []reference.Query, searches int) {
	w.Helper()
	for range 10_000 {
		if _, counts := w.decide(&w.evaluator, w.View(w.head.Snapshot), &inputs{snapshot: w.head, queries: queries}); counts.Hubs >= searches {
			return
		}
		synctest.Wait()
	}
	w.Fatal("the bidirectional searches earned no hubs")
}

// Each chain is the only way down, so a hub that is believed when one of its links does not hold gives a wrong answer.
func TestAHubIsBelievedOnlyWhileItsLinksHold(t *testing.T) {
	testCutChains(t, (*world).importRows)
}

func TestAHubIsNotBelievedAcrossALinkThatAnOverlayHasReplaced(t *testing.T) {
	many := testcluster.Touch(separateGuardedNestings(1500)...) // Too many to mend for, and too few to relabel.
	for _, more := range [][]tuple.Update{nil, many} {
		testCutChains(t, func(w *world, rows []tuple.Update) *snapshot {
			if rows[0].Delete { // No import does that.
				return w.write(rows)
			}
			return w.commitStaged(w.announce(slices.Concat(rows, more)), asLarge)
		})
	}
}

func separateGuardedNestings(count int) (rows []string) {
	for i := range count {
		rows = append(rows, fmt.Sprintf("group:high%d#member@group:low%[1]d#member[is_set]", i))
	}
	return rows
}

func testCutChains(t *testing.T, importRows func(*world, []tuple.Update) *snapshot) {
	const chains, depth = 2, 40
	synctest.Test(t, func(t *testing.T) {
		w, random, paths := newWorld(t, roomy), rand.New(rand.NewPCG(1, 2)), map[string]int{}
		w.setSchema(`use expiration
caveat is_set(flag bool) { flag }
definition user {}
definition group {
	relation guest: user | group#member
	relation member: user | group#guest | group#member | group#member with is_set | group#member with expiration
}`)
		nesting := func(chain, level int, relation, subjectRelation string) tuple.Update {
			return testcluster.Touch(fmt.Sprintf("group:c%dl%d#%s@group:c%dl%d#%s", chain, level, relation, chain, level+1, subjectRelation))[0]
		}
		var queries []reference.Query
		for chain := range chains {
			for level := range depth {
				w.write([]tuple.Update{nesting(chain, level, "member", "member")})
			}
			w.write(testcluster.Touch(fmt.Sprintf("group:c%dl%d#member@user:low%d", chain, depth, chain), fmt.Sprintf("group:c%dl%d#member@user:high", chain, depth/2)))
			for _, user := range []string{"low0", "low1", "high"} {
				q := query(fmt.Sprintf("group:c%dl0#member@user:%s", chain, user))
				q.Context = map[string]any{"flag": false}
				queries = append(queries, q)
			}
		}
		for round := range 40 {
			chain, level := random.IntN(chains), random.IntN(depth)
			link := nesting(chain, level, "member", "member")
			cut := []tuple.Update{link}
			switch round % 5 {
			case 0:
				cut[0].Delete = true
			case 1:
				cut[0].Caveat = "is_set"
			case 2:
				cut[0].Expires = 1
			case 3:
				cut = []tuple.Update{{Tuple: link.Tuple, Delete: true}, nesting(chain, level, "guest", "member")}
			case 4:
				cut = []tuple.Update{{Tuple: link.Tuple, Delete: true}, nesting(chain, level, "member", "guest")}
			}
			whole := w.head
			w.earnHubs(queries, chains)
			w.compareBatch(whole, queries, paths)
			commit := (*world).write
			if round%3 == 0 {
				commit = importRows
			}
			broken := commit(w, cut)
			synctest.Wait()
			w.compareBatch(whole, queries, paths)
			w.compareBatch(broken, queries, paths)
			time.Sleep(time.Duration(random.IntN(2)) * 10 * time.Second) // The edit is folded, or not.
			mended := []tuple.Update{link}
			for _, detour := range cut[1:] {
				mended = append(mended, tuple.Update{Tuple: detour.Tuple, Delete: true})
			}
			w.write(mended)
			w.earnHubs(queries, chains)
			w.compareBatch(broken, queries, paths)
			w.compare(broken, queries[random.IntN(len(queries))])
		}
		requirePaths(t, paths, "answer yes", "answer no", "hubs")
	})
}

func TestAHubIsVoidIfALinkIsCutWhileItIsMade(t *testing.T) {
	const depth = 40
	inOffice(t, roomy, func(w *world) {
		rows := []string{fmt.Sprintf("group:%d#member@user:ana", depth)}
		for level := range depth {
			rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", level, level+1))
		}
		for _, row := range rows {
			w.write(testcluster.Touch(row))
		}
		settle()
		queries, paths := []reference.Query{query("group:0#member@user:ana")}, map[string]int{}
		w.busy.Store(true)
		before := w.State().Bytes
		for range 200 {
			w.decide(&w.evaluator, w.View(w.head.Snapshot), &inputs{snapshot: w.head, queries: queries})
		}
		synctest.Wait()
		w.write(testcluster.Delete(rows[depth/3]))
		cutBytes := w.State().Bytes - before
		w.DropHubCredit()
		w.busy.Store(false)
		time.Sleep(time.Second / 10)
		if w.compareBatch(w.head, queries, paths); w.State().Bytes == before+cutBytes {
			t.Error("no hub was made")
		}
		requirePaths(t, paths, "answer no")
	})
}

func TestSearchesThatMustFindALoneLinkEarnAHubThere(t *testing.T) {
	const depth, width = 8, 243
	inOffice(t, roomy, func(w *world) {
		lone := fmt.Sprintf("group:east-%d-100#member@group:west-0-100#member", depth-1)
		rows := []string{lone, fmt.Sprintf("group:west-%d-0#member@user:ana", depth-1)}
		for i := range width { // Each lattice is one cycle, so labels cannot show the way to the link.
			rows = append(rows, fmt.Sprintf("group:east-%d-%d#member@group:east-0-%[2]d#member", depth-1, i),
				fmt.Sprintf("group:west-%d-%d#member@group:west-0-%[2]d#member", depth-1, i))
		}
		w.importRows(testcluster.Touch(slices.Concat(rows, lattice("east", depth, width), lattice("west", depth, width))...))
		settle()
		const check = "group:east-0-0#member@user:ana"
		queries, paths := []reference.Query{query(check)}, map[string]int{}
		if w.earnHubs(queries, 1); !w.HasHubAbove(w.cluster.Of(tuple.MustParse(rows[1]).Resource)) {
			t.Error("the hub has no centre above the subject's group")
		}
		if link := tuple.MustParse(lone); !w.HasCentreAt(w.cluster.Of(link.Resource), w.cluster.Of(link.Subject.Object)) {
			t.Error("the hub has no centre at the lone link")
		}
		w.holdBatchTo([]string{"yes"}, w.head, queries, paths)
		requirePaths(t, paths, "answer yes", "hubs")
		w.expect(w.write(testcluster.Delete(lone)), check, "no", true)
	})
}

const (
	teamsSchema = `definition user {}
definition group {
	relation member: user | group#member
	relation admin: team#member
}
definition team { relation member: user | group#member | team#member }
definition doc { relation viewer: group#admin }`
	billsSchema = "definition bill {\nrelation payer: user\nrelation payee: user\n}\n"
)

// earnHubAmongTeams writes a chain of teams that lie between two groups, and searches it until it has a hub.
func (w *world) earnHubAmongTeams() []reference.Query {
	const depth = 40
	w.setSchema(teamsSchema)
	for level := range depth {
		w.write(testcluster.Touch(fmt.Sprintf("team:%d#member@team:%d#member", level, level+1)))
		w.write(testcluster.Touch(fmt.Sprintf("group:board#admin@team:%d#member", level), fmt.Sprintf("team:%d#member@group:desk#member", level)))
	}
	w.write(testcluster.Touch(fmt.Sprintf("team:%d#member@user:ana", depth), "group:desk#member@user:eve"))
	settle()
	queries := []reference.Query{query("team:0#member@user:ana")}
	w.earnHubs(queries, 1)
	return queries
}

// A set's index is its relation's place in a plan. Here that of a team's members becomes that of a group's.
func TestAHubsCentreDoesNotOutliveItsPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, roomy)
		queries := w.earnHubAmongTeams()
		w.setSchema(billsSchema + teamsSchema)
		for range 200 {
			w.holdBatchTo([]string{"yes", "no"}, w.head, append(queries, query("group:board#member@user:eve")), map[string]int{})
			synctest.Wait()
		}
		w.earnHubs(queries, 1)
	})
}

// Links are deleted, given conditions and written again until the mesh falls apart. No search pays for a new hub meanwhile.
func TestAMendedHubHoldsOnlyWhatItsCentreStillReaches(t *testing.T) {
	const levels, writes = 24, 60
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 7)), count: 1, levels: levels, width: 8}
			for range 2 * (seed % 2) {
				m.nest(m.group(0, levels/2+m.random.IntN(8)), m.group(0, m.random.IntN(levels/2)))
			}
			m.build()
			var queries []reference.Query
			for i := range m.width {
				m.write(testcluster.Touch(fmt.Sprintf("group:h0l%dg%d#direct@user:low%[2]d", levels-1, i)))
				queries = append(queries, query(fmt.Sprintf("%s#member@user:low%d", m.group(0, 0), i)))
			}
			m.earnHubs(queries, 1)
			first, _ := m.HubGroups(m.View(m.head.Snapshot))
			left := first
			for write := range writes {
				var edits []tuple.Update
				for range 6 {
					u := m.edges[m.random.IntN(len(m.edges))]
					if kind := m.random.IntN(5); kind == 0 && u.Relation == "nested" {
						u.Caveat = "senior"
					} else {
						u.Delete = kind > 1
					}
					edits = append(edits, u)
				}
				before := m.head
				m.write(distinct(edits))
				for _, at := range []*snapshot{before, m.head} {
					var wrong int
					if left, wrong = m.HubGroups(m.View(at.Snapshot)); wrong > 0 || (write < 10 && left < first/2) {
						t.Fatalf("seed %d: after %d writes, the hubs have %d of their %d groups, and %d are wrong", seed, write, left, first, wrong)
					}
				}
				time.Sleep(200 * time.Millisecond)
			}
			if m.compareBatch(m.head, queries, map[string]int{}); left == first {
				t.Errorf("seed %d: no group was dropped", seed)
			}
		})
	}
}

func TestACentreThatTakesTooLongToMendIsGivenUp(t *testing.T) {
	const depth = 2000
	inOffice(t, roomy, func(w *world) {
		rows := []string{fmt.Sprintf("group:%d#member@user:ana", depth)}
		for level := range depth {
			rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", level, level+1))
		}
		w.importRows(testcluster.Touch(rows...))
		settle()
		queries, paths := []reference.Query{query("group:0#member@user:ana")}, map[string]int{}
		w.earnHubs(queries, 1)
		w.holdBatchTo([]string{"no"}, w.write(testcluster.Delete(rows[depth/2+10])), queries, paths)
		if groups, _ := w.HubGroups(w.View(w.head.Snapshot)); groups > 0 {
			t.Errorf("the hubs still have %d groups", groups)
		}
		requirePaths(t, paths, "answer no")
	})
}

// Queries begin and end at all levels, so hubs have many centres, inside cycles and outside. They are made while links are cut.
func TestHubsWithManyCentresStayRightInATangledMesh(t *testing.T) {
	const levels, width = 30, 6
	paths := map[string]int{}
	for seed := range *batchSeeds {
		synctest.Test(t, func(t *testing.T) {
			m := &mesh{world: newWorld(t, roomy), random: rand.New(rand.NewPCG(seed, 8)), count: 1, levels: levels, width: width}
			some := m.random.IntN
			for range seed % 4 {
				low := 5 + some(levels-5)
				m.nest(m.group(0, low), m.group(0, low-1-some(5)))
			}
			m.build()
			var queries []reference.Query
			for i := range 32 {
				m.write(testcluster.Touch(fmt.Sprintf("%s#direct@user:at%d", m.group(0, levels/3+some(2*levels/3)), i)))
				queries = append(queries, query(fmt.Sprintf("%s#member@user:at%d", m.group(0, some(levels/2)), i)))
			}
			for range 12 {
				m.busy.Store(true) // A hub that is made now is put in its place only after the cuts.
				for range 20 {
					m.decide(&m.evaluator, m.View(m.head.Snapshot), &inputs{snapshot: m.head, queries: queries})
				}
				synctest.Wait()
				snapshots := []*snapshot{m.head}
				for range 3 {
					edits := make([]tuple.Update, 12)
					for i := range edits {
						edits[i] = m.edges[some(len(m.edges))]
						edits[i].Delete = some(2) == 0
					}
					snapshots = append(snapshots, m.write(distinct(edits)))
				}
				m.busy.Store(false)
				time.Sleep(time.Second / 10)
				for _, at := range snapshots {
					if _, wrong := m.HubGroups(m.View(at.Snapshot)); wrong > 0 {
						t.Fatalf("seed %d: %d of the hubs' groups are wrong at revision %d", seed, wrong, at.Revision)
					}
				}
				m.compareBatch(m.head, queries[:4], paths)
			}
		})
	}
	requirePaths(t, paths, "answer yes", "answer no", "hubs")
}

func TestAHubThatALaterLinkHasMendedServesNoEarlierSnapshot(t *testing.T) {
	const depth = 40
	inOffice(t, roomy, func(w *world) {
		rows := []string{fmt.Sprintf("group:%d#member@user:ana", depth)}
		for level := range depth {
			rows = append(rows, fmt.Sprintf("group:%d#member@group:%d#member", level, level+1))
		}
		w.importRows(testcluster.Touch(rows...))
		settle()
		queries, paths := []reference.Query{query("group:0#member@user:ana")}, map[string]int{}
		w.busy.Store(true)
		for range 200 {
			w.decide(&w.evaluator, w.View(w.head.Snapshot), &inputs{snapshot: w.head, queries: queries})
		}
		synctest.Wait()
		broken := w.write(testcluster.Delete(rows[depth/3]))
		w.write(testcluster.Touch(rows[depth/3]))
		w.busy.Store(false)
		time.Sleep(time.Second / 10)
		w.holdBatchTo([]string{"no"}, broken, queries, paths)
		w.holdBatchTo([]string{"yes"}, w.head, queries, paths)
		requirePaths(t, paths, "answer yes", "answer no", "hubs")
	})
}
