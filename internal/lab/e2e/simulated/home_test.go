package simulated

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Each lattice has levels of groups, each of which holds three of the next level, and one user.
const lattices, latticeLevels, latticeWidth = 60, 8, 5

func latticeGroup(lattice, level, i int) string {
	return fmt.Sprintf("team:%d-%d-%d", lattice, level, i%latticeWidth)
}

func (m *meshed) writeLattices() {
	var rows []string
	for n := range lattices * latticeLevels * latticeWidth {
		lattice, level, i := n/(latticeLevels*latticeWidth), n/latticeWidth%latticeLevels, n%latticeWidth
		rows = append(rows, fmt.Sprintf("%s#member@user:%d-%d-%d", latticeGroup(lattice, level, i), lattice, level, i))
		for j := 0; j < 3 && level < latticeLevels-1; j++ {
			rows = append(rows, fmt.Sprintf("%s#member@%s#within", latticeGroup(lattice, level, i), latticeGroup(lattice, level+1, i+j)))
		}
	}
	for some := range slices.Chunk(rows, 1000) {
		m.write(testcluster.Touch(some...))
	}
}

// tangled is a mesh beside so many lattices that no node's halo can have them all.
type tangled struct {
	*meshed
	random *rand.Rand
}

func inTangle(t *testing.T, test func(tangled)) { inChangingTangle(t, 1, func(*meshed) {}, test) }

// inChangingTangle calls change again and again until the labels have settled.
func inChangingTangle(t *testing.T, cells int, change func(*meshed), test func(tangled)) {
	inTangleOf(t, testcluster.Options{Nodes: 8 * cells, Cells: cells}, change, test)
}

func inTangleOf(t *testing.T, o testcluster.Options, change func(*meshed), test func(tangled)) {
	o.MemoryBytes, o.Configure = 1<<20, func(c *node.Config) { c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes = 1, 62<<10 }
	inMesh(t, o, func(m *meshed) {
		m.writeLattices()
		for _, p := range m.Nodes {
			m.Await(p.Name+" to have labels", func() bool {
				s := p.Node.Engine.Stats().Homes
				if s.Labelling {
					change(m)
				}
				return s.Tangled != nil && !s.Labelling
			})
		}
		time.Sleep(2 * time.Second)
		for _, p := range m.Nodes {
			if s := p.Node.Engine.Stats().Halo; s.Cut {
				m.Fatalf("%s is home to more than fits: %+v", p.Name, s)
			}
		}
		test(tangled{m, rand.New(rand.NewPCG(*firstSeed, 1))})
	})
}

// compareLattices checks groups near the top for users near the bottom, and returns the most rounds that one took.
func (m tangled) compareLattices(at *replica.Snapshot) (rounds int) {
	var checks []string
	for lattice := range lattices {
		user := fmt.Sprintf("%d-%d-%d", lattice+m.random.IntN(4)/3, latticeLevels-1, m.random.IntN(latticeWidth))
		checks = append(checks, latticeGroup(lattice, m.random.IntN(2), m.random.IntN(latticeWidth))+"#within@user:"+user)
	}
	return m.compareChecks(at, checks)
}

// compareChecks takes checks in the form of relationships, and returns the most rounds that one took.
func (m *meshed) compareChecks(at *replica.Snapshot, checks []string) (rounds int) {
	var requests []check.Request
	for _, text := range checks {
		q := tuple.MustParse(text)
		requests = append(requests, check.Request{Resource: q.Resource, Permission: q.Relation, Subject: q.Subject})
	}
	evaluator := m.history.At(at.Revision, at.Time)
	for i, got := range must(m.asker.Node.Engine.CheckAll(m.Context(), at, requests)) {
		q := requests[i]
		want := must(evaluator.Check(reference.Query{Resource: q.Resource, Permission: q.Permission, Subject: q.Subject}))
		if got.Err != nil || referenceAnswers[got.Answer] != want.Answer {
			m.Fatalf("%v at %d is %+v; the reference says %v", q, at.Revision, got, want)
		}
		rounds = max(rounds, got.Rounds)
	}
	return rounds
}

func (m tangled) searches() (answered, declined uint64) {
	for _, p := range m.Nodes {
		s := p.Node.Engine.Stats().Homes
		answered, declined = answered+s.Searched, declined+s.Declined
	}
	return answered, declined
}

// cut parts the bottom level of every lattice from the rest, or joins it again.
func (m tangled) cut(change func(...string) []tuple.Update) *replica.Snapshot {
	var rows []string
	for n := range lattices * latticeWidth * 3 {
		lattice, i, j := n/(3*latticeWidth), n/3, n%3
		rows = append(rows, fmt.Sprintf("%s#member@%s#within", latticeGroup(lattice, latticeLevels-2, i), latticeGroup(lattice, latticeLevels-1, i+j)))
	}
	return m.write(change(rows...))
}

func TestATangledHierarchyIsSearchedAtItsOneHome(t *testing.T) {
	inTangle(t, func(m tangled) {
		before := m.edit()
		for _, change := range []func(...string) []tuple.Update{testcluster.Touch, testcluster.Delete, testcluster.Touch} {
			after := m.cut(change)
			time.Sleep(10 * time.Millisecond) // A result from an owner that lacks the write would cost more rounds.
			if rounds := m.compareLattices(after); rounds > 2 {
				m.Errorf("a check took %d rounds", rounds)
			}
			m.compareLattices(before)
			before = after
		}
		for range 4 { // The mesh has cycles, conditions and expiry.
			m.compare(m.redraw())
		}
		lists := 0
		for _, p := range m.Nodes {
			lists += p.Node.Engine.Stats().Halo.Lists
		}
		if answered, _ := m.searches(); answered < lattices || lists > lattices*latticeLevels*latticeWidth*5/4 {
			m.Errorf("homes answered %d searches, and all halos have %d lists", answered, lists)
		}
	})
}

func TestAHomeThatLagsCostsTimeAndNoReadingOfLists(t *testing.T) {
	inTangle(t, func(m tangled) {
		const lag = time.Second
		m.compareLattices(m.edit())
		for _, p := range m.Nodes[2:] {
			m.Network.Delay(m.Voters[0].Name, p.Name, lag)
		}
		at, began := m.cut(testcluster.Delete), time.Now()
		m.compareLattices(at)
		if _, declined := m.searches(); declined > 0 || time.Since(began) < lag/2 {
			m.Errorf("homes declined %d searches, and the checks took %v", declined, time.Since(began))
		}
	})
}

func TestARestartedHomeSearchesAgain(t *testing.T) {
	inTangle(t, func(m tangled) {
		restarted := m.Nodes[2:5]
		for _, p := range restarted {
			must(p.Node.Replica.Store().Sync())
			p.Crash()
			p.Start()
		}
		m.AwaitServing()
		m.compareLattices(m.cut(testcluster.Delete))
		at := m.cut(testcluster.Touch)
		time.Sleep(10 * time.Second)
		m.compareLattices(at)
		if !slices.ContainsFunc(restarted, func(p *testcluster.Process) bool { return p.Node.Engine.Stats().Homes.Searched > 0 }) {
			m.Error("none has answered a search")
		}
	})
}

func TestTheOtherCellsHomeAnswersForOneThatIsDown(t *testing.T) {
	inChangingTangle(t, 2, func(*meshed) {}, func(m tangled) {
		m.compareLattices(m.edit())
		homes := slices.DeleteFunc(slices.Clone(m.Nodes), func(p *testcluster.Process) bool {
			return p == m.asker || p.Node.Engine.Stats().Homes.Searched == 0
		})
		homes[0].Crash()
		m.compareLattices(m.cut(testcluster.Delete))
		for _, p := range m.Nodes {
			m.Network.Cut(homes[1].Name, p.Name)
		}
		m.compareLattices(m.cut(testcluster.Touch))
	})
}

// crashAHome crashes a node that has searched for the asker, and returns its slots.
func (m tangled) crashAHome() ident.SlotSet {
	m.compareLattices(m.edit())
	home := m.Nodes[slices.IndexFunc(m.Nodes, func(p *testcluster.Process) bool {
		return p != m.asker && p != m.Nodes[1] && p.Node.Engine.Stats().Homes.Searched > 0
	})]
	defer home.Crash()
	return home.Node.Replica.Routes().Served()
}

func TestAnotherRegionsHomeAnswersForOneThatIsDown(t *testing.T) {
	inTangleOf(t, testcluster.Options{Regions: 3, Nodes: 8, Cells: 1}, func(*meshed) {}, func(m tangled) {
		m.crashAHome()
		m.compareLattices(m.cut(testcluster.Delete))
		m.compareLattices(m.cut(testcluster.Touch))
	})
}

func TestAMemberIsFoundWhileTheOnlyHomeIsDown(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "deep-groups-have-one-home", "the node that keeps that is down", func(t *testing.T) {
		inTangle(t, func(m tangled) {
			dead := m.crashAHome()
			for lattice := range lattices {
				r := requestOf(fmt.Sprintf("%s#within@user:%d-%d-0", latticeGroup(lattice, 0, 0), lattice, latticeLevels-1))
				if c := m.asker.Node.Replica.Cluster(); dead.Has(c.Of(r.Resource).Slot()) || dead.Has(c.Of(r.Subject.Object).Slot()) {
					continue
				}
				if _, err := m.asker.Node.Engine.Check(m.Context(), m.asker.Node.Replica.Head(), r); err != nil {
					m.Error(err)
				}
			}
		})
	})
}

func TestLabelsSettleThoughNewGroupsNeverStopComing(t *testing.T) {
	var last []string
	count := 0
	replaceGroups := func(m *meshed) {
		var rows []string
		for range 8 {
			count++
			rows = append(rows, fmt.Sprintf("team:new%[1]d#member@team:below%[1]d#within", count))
		}
		m.write(append(testcluster.Touch(rows...), testcluster.Delete(last...)...))
		last = rows
		time.Sleep(200 * time.Millisecond)
	}
	inChangingTangle(t, 1, replaceGroups, func(m tangled) {
		m.compareLattices(m.asker.Node.Replica.Head())
		if answered, _ := m.searches(); answered == 0 {
			m.Error("no home has answered")
		}
	})
}

func TestACellWhoseHalosFitTakesNoHomesFromAnother(t *testing.T) {
	configure := func(c *node.Config) {
		c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Thresholds.AlwaysHomes = 1, 1<<20, c.Self.Region != "us-east"
	}
	inMesh(t, testcluster.Options{Regions: 2, Nodes: 4, Cells: 1, Configure: configure}, func(m *meshed) {
		m.writeLattices()
		near, far := m.Nodes[:4], m.Nodes[4:]
		for _, p := range far {
			m.Await(p.Name+" to have labels", func() bool { s := p.Node.Engine.Stats().Homes; return s.Tangled != nil && !s.Labelling })
		}
		m.asker = near[0]
		at := m.edit()
		near[3].Crash()
		tangled{m, rand.New(rand.NewPCG(1, 1))}.compareLattices(at)
		for _, p := range near[:3] {
			if s := p.Node.Engine.Stats().Homes; s.Tangled != nil {
				m.Errorf("%s has given up its halo for homes: %+v", p.Name, s)
			}
		}
	})
}

// homeUsage returns the bytes of all labels, and whether any halo lacks room.
func (m tangled) homeUsage() (labelBytes int, isCut bool) {
	for _, p := range m.Nodes {
		s := p.Node.Engine.Stats()
		labelBytes, isCut = labelBytes+s.Homes.Bytes, isCut || s.Halo.Cut
	}
	return labelBytes, isCut
}

func TestHierarchiesThatWereJoinedForAWhileGetTheirOwnHomesBack(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inTangle(t, func(m tangled) {
		var rows []string
		for lattice := range lattices {
			rows = append(rows, fmt.Sprintf("%s#member@team:shared#within", latticeGroup(lattice, 0, 0)))
		}
		m.write(testcluster.Touch(rows...))
		m.Await("one home to have too much", func() bool { _, isCut := m.homeUsage(); return isCut })
		m.write(testcluster.Delete(rows...))
		time.Sleep(2 * time.Minute)
		m.compareLattices(m.edit())
		_, declined := m.searches()
		rounds := m.compareLattices(m.edit())
		if _, later := m.searches(); rounds > 2 || later > declined {
			m.Errorf("a check took %d rounds, and homes declined %d searches", rounds, later-declined)
		}
	})
}

func TestDeletedGroupsLoseTheirLabels(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inTangle(t, func(m tangled) {
		before, _ := m.homeUsage()
		for batch := range 6 {
			var rows []string
			for i := range 1000 {
				rows = append(rows, fmt.Sprintf("team:project%d-%d#member@team:crew%[1]d-%[2]d#within", batch, i))
			}
			m.write(testcluster.Touch(rows...))
			time.Sleep(35 * time.Second)
			m.write(testcluster.Delete(rows...))
		}
		time.Sleep(time.Minute)
		if after, _ := m.homeUsage(); after > 3*before {
			m.Errorf("the labels have gone from %d bytes to %d", before, after)
		}
		m.compareLattices(m.edit())
	})
}

func TestHierarchiesThatAreJoinedAndPartedHaveTheirOwnHomesAgain(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inTangle(t, func(m tangled) {
		homes := func() (count int) {
			var before []uint64
			for _, p := range m.Nodes {
				before = append(before, p.Node.Engine.Stats().Homes.Searched)
			}
			m.compareLattices(m.edit())
			for i, p := range m.Nodes {
				if p.Node.Engine.Stats().Homes.Searched > before[i] {
					count++
				}
			}
			return count
		}
		var joints []string
		for lattice := range lattices {
			joints = append(joints, fmt.Sprintf("team:all#member@%s#within", latticeGroup(lattice, 0, 0)))
		}
		apart := homes()
		m.write(testcluster.Touch(joints...))
		time.Sleep(3 * time.Minute)
		joined := homes()
		m.write(testcluster.Delete(joints...))
		for range 24 { // Only checks show the home that its halo does not fit.
			m.compareLattices(m.asker.Node.Replica.Head())
			time.Sleep(5 * time.Second)
		}
		if parted := homes(); joined > apart/2 || parted < apart-1 {
			m.Errorf("%d nodes were homes at first, %d once the hierarchies were joined, and %d once they were parted", apart, joined, parted)
		}
	})
}
