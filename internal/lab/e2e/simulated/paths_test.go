package simulated

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/replica"
)

const drawers = `
definition drawer {
	relation parent: drawer
	relation viewer: user | team#within
	relation banned: team#within
	permission view = (viewer + parent->view) - banned
	permission inside = viewer + parent->inside
	permission open = inside & (viewer + parent->open)
}`

func requestOf(text string) check.Request {
	k := tuple.MustParse(text)
	return check.Request{Resource: k.Resource, Permission: k.Relation, Subject: k.Subject}
}

// stackDrawers writes some rows beside a chain of drawers, the last of which Ana may view.
func (m *meshed) stackDrawers(levels int, rows []string) (at *replica.Snapshot) {
	m.setSchema(meshSchema + drawers)
	for i := range levels {
		rows = append(rows, fmt.Sprintf("drawer:%d#parent@drawer:%d", i, i+1))
	}
	for some := range slices.Chunk(append(rows, fmt.Sprintf("drawer:%d#viewer@user:ana", levels)), 1000) {
		m.writer.MustWrite(testcluster.Touch(some...))
	}
	time.Sleep(10 * time.Second)
	awaitWarm(m.Cluster)
	return m.edit()
}

func (m *meshed) expectAll(want check.Answer, at *replica.Snapshot, requests ...check.Request) {
	m.Helper()
	for i, got := range must(m.asker.Node.Engine.CheckAll(m.Context(), at, requests)) {
		if r := requests[i]; got.Err != nil || got.Answer != want {
			m.Fatalf("check %d, of %v#%s@%v, is %+v", i, r.Resource, r.Permission, r.Subject, got)
		}
	}
}

func withHalos(c *node.Config) { c.Thresholds.SkeletonBytes = 1 }

func TestACheckWhoseSearchesRepeatIsWalked(t *testing.T) {
	bannedAtEach := func(levels, subgroups, own int) func(*meshed) {
		return func(m *meshed) {
			var rows []string
			for i := range levels {
				rows = append(rows, fmt.Sprintf("drawer:%d#banned@team:sub0#within", i))
			}
			for i := range subgroups {
				rows = append(rows, fmt.Sprintf("team:sub%d#member@team:sub%d#within", i/8, i+1))
			}
			for i := range own {
				rows = append(rows, fmt.Sprintf("team:own%d#member@user:ana", i))
			}
			m.expectAll(check.Yes, m.stackDrawers(levels, rows), requestOf("drawer:0#view@user:ana"))
		}
	}
	t.Run("a ban in the skeleton", func(t *testing.T) { inMesh(t, testcluster.Options{}, bannedAtEach(3000, 12_000, 1600)) })
	t.Run("a ban in the halo", func(t *testing.T) {
		inMesh(t, testcluster.Options{Configure: withHalos}, bannedAtEach(12_000, 4000, 0))
	})
	t.Run("a chain of intersections", func(t *testing.T) {
		inMesh(t, testcluster.Options{}, func(m *meshed) {
			m.expectAll(check.Yes, m.stackDrawers(7000, nil), requestOf("drawer:0#open@user:ana"))
		})
	})
}

func TestALongPassTakesAllThatItNeedsFromTheHalo(t *testing.T) {
	const levels, teams = 1000, 200
	inMesh(t, testcluster.Options{Configure: withHalos}, func(m *meshed) {
		var rows []string
		for i := range levels * teams {
			rows = append(rows, fmt.Sprintf("drawer:%d#viewer@team:flat%d#within", i/teams, i%teams))
		}
		at := m.stackDrawers(levels, rows)
		before := m.asker.Node.Engine.Stats().Searched
		m.expectAll(check.Yes, at, requestOf("drawer:0#view@user:ana"))
		if passes := m.asker.Node.Engine.Stats().Searched - before; passes > 5 {
			m.Errorf("it took %d passes", passes)
		}
	})
}

func TestABulkCheckIsNotRefusedForTheRoomThatItsOwnChecksTake(t *testing.T) {
	inMesh(t, testcluster.Options{Configure: withHalos, RequestBytes: budget.LeastRoomFor(0)}, func(m *meshed) {
		var requests []check.Request
		context := map[string]any{"unused": make([]any, 1<<16)} // Each check that waits is charged for it.
		for i := range 200 {
			requests = append(requests, requestOf(fmt.Sprintf("book:absent%d#read@user:ana", i)))
			requests[i].Context = context
		}
		m.expectAll(check.No, m.edit(), requests...)
	})
}

func TestALoneCallDoesNotOverloadAHome(t *testing.T) {
	inTangle(t, func(m tangled) {
		rows := []string{"book:shared#place@shelf:own", "shelf:own#reader@user:ana"}
		for i := range latticeWidth {
			rows = append(rows, fmt.Sprintf("book:shared#banned@%s#within", latticeGroup(0, 0, i)), fmt.Sprintf("book:shared#banned@%s#within", latticeGroup(1, 0, i)))
		}
		for i := range 900 {
			rows = append(rows, fmt.Sprintf("team:own%d#member@user:ana", i))
		}
		m.write(testcluster.Touch(rows...))
		time.Sleep(time.Second)
		for _, p := range m.Nodes[2:] { // Searches take no time on this clock, unless they wait for the log.
			m.Network.Delay(m.Voters[0].Name, p.Name, time.Second/2)
		}
		m.expectAll(check.Yes, m.write(testcluster.Touch("book:other#place@shelf:own")), slices.Repeat([]check.Request{requestOf("book:shared#read@user:ana")}, 128)...)
	})
}

func TestACellWithoutHomesStandsInForAHomeThatIsLost(t *testing.T) {
	configure := func(c *node.Config) {
		c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Thresholds.AlwaysHomes = 1, 1<<20, c.Self.Cell == 0
	}
	for _, fault := range []string{"killed", "cut off"} {
		t.Run(fault, func(t *testing.T) {
			inMesh(t, testcluster.Options{Nodes: 8, Cells: 2, Configure: configure}, func(m *meshed) {
				m.writeLattices()
				time.Sleep(time.Minute)
				lattices := tangled{m, rand.New(rand.NewPCG(1, 1))}
				lattices.compareLattices(m.edit())
				lost := m.Nodes[slices.IndexFunc(m.Nodes, func(p *testcluster.Process) bool { return p != m.asker && p.Node.Engine.Stats().Homes.Searched > 0 })]
				if fault == "killed" {
					lost.Crash()
				} else {
					m.Network.Cut(lost.Name, m.asker.Name)
				}
				lattices.compareLattices(m.edit())
			})
		})
	}
}
