package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

const (
	stepsPerMoveSeed = 14
	rowsPerMovedLoad = 40
)

// TestMoveSeeds imports without a break while nodes join, leave, fail and return. With three regions, one of them then
// loses all its disks. Every import that was acknowledged must be read back whole, and every node must serve again.
func TestMoveSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		runSeed(t, fmt.Sprint(seed), seed, (&moving{world: &world{seed: seed}}).simulate)
	}
}

// moving is a simulation of slot moves. It needs no record of the log: each load has a user of its own.
type moving struct {
	*world
	// anchor stays a member, and coordinates the loads.
	anchor *testcluster.Process
	// acknowledged belongs to the goroutine that loads, until that has ended.
	acknowledged []int
}

func (m *moving) simulate(t *testing.T) {
	m.T, m.random, m.began = t, rand.New(rand.NewPCG(m.seed, 0)), time.Now()
	m.Cluster = testcluster.Start(t, testcluster.Options{
		Regions: []int{1, 1, 1, 3}[m.seed%4], Nodes: 3, Cells: 1 + int(m.seed/2%2), MemoryBytes: 4 << 20, LogLevel: slog.Level(*logLevel),
		Configure: func(c *node.Config) { c.DeadAfter = 6 * time.Second },
	})
	m.anchor = m.Nodes[0]
	client := m.anchor.Client()
	client.MustWriteSchema(testcluster.LedgerSchema)
	ctx, stop := context.WithCancel(t.Context())
	var loads sync.WaitGroup
	loads.Go(func() { m.keepLoading(ctx, loading.Client{Conn: client.Conn}) })
	var ends []func()
	for step := range stepsPerMoveSeed {
		m.wait(0, 8*time.Second)
		if ends = append(ends, m.step(step)); len(ends) > 2 {
			i := m.random.IntN(len(ends))
			ends[i]()
			ends = slices.Delete(ends, i, i+1)
		}
	}
	stop()
	loads.Wait()
	time.Sleep(30 * time.Second) // Long enough for slots that have moved to be dropped.
	if len(m.Voters) > 1 {
		for _, p := range m.regionsOf(pick(m.random, m.Voters[1:]...))[1:] {
			p.Stop()
			p.Disk = vfs.NewCrashableMem()
		}
	}
	for _, end := range ends {
		end()
	}
	m.verifyLoads()
}

func (m *moving) step(n int) (end func()) {
	p := pick(m.random, m.Nodes[1:]...)
	switch m.random.IntN(9) {
	case 0, 1:
		name := fmt.Sprint(p.Region, "-new", n)
		m.note("%s joins", name)
		m.AddNode(name, p.Region, pick(m.random, p.Cell, placement.AnyCell))
	case 2:
		endpoint := must.Get(mesh.Listen(m.Network.Host("operator"), "", nil))
		defer endpoint.Close()
		m.note("%s is to leave: %v", p.Name, controller.Leave(m.Context(), endpoint, m.anchor.Addr, controller.Departure{Nodes: []string{p.Name}}))
	case 3, 4:
		if p.Running() {
			m.note("crash %s", p.Name)
			p.Crash()
			return p.Start
		}
	case 5:
		return m.isolate(processes{p})
	case 6, 7:
		m.returnDuringMove(p)
	default:
		m.note("%s misses the loads", p.Name)
		return both(m.cutFrom(processes{p}, m.Nodes), m.cutFrom(m.Nodes, processes{p}))
	}
	return func() {}
}

// returnDuringMove has a node fail, and come back just as its heirs have its slots. The other cells are down by then.
func (m *moving) returnDuringMove(p *testcluster.Process) {
	if !p.Running() {
		return
	}
	m.note("%s fails, and returns", p.Name)
	p.Crash()
	defer p.Start()
	for range 150 {
		time.Sleep(100 * time.Millisecond)
		placed := m.anchor.Node.Replica.Routes().Placement
		if failed := placed.Member(p.Name); failed == nil || failed.State != placement.Failed {
			continue
		}
		time.Sleep(300 * time.Millisecond)
		for _, other := range m.Nodes[1:] {
			if member := placed.Member(other.Name); member != nil && other.Running() && member.Region == p.Region && member.Cell != placed.Member(p.Name).Cell {
				other.Crash()
				defer other.Start()
			}
		}
		m.wait(time.Second, 2*time.Second)
		return
	}
}

func (m *moving) keepLoading(ctx context.Context, client loading.Client) {
	for n := 1; pause.For(ctx, 700*time.Millisecond); n++ {
		var rows []*v1.Relationship
		for doc := range rowsPerMovedLoad {
			rows = append(rows, must.Get(wire.Relationship(tuple.MustParse(fmt.Sprintf("doc:%d-%d#viewer@user:%[1]d", n, doc)))))
		}
		commit := loading.Commit{Overwrite: true}
		binary.BigEndian.PutUint64(commit.Load[:], uint64(n))
		if m.spills {
			client.Spill, commit.Spill = commit.Load, commit.Load
		}
		part, err := client.Stage(ctx, func(send func([]*v1.Relationship) error) error { return send(rows) })
		if err != nil {
			continue
		}
		commit.Parts = []loading.ID{part}
		if outcome, err := client.Commit(ctx, commit); err == nil && outcome.WrittenAt != "" {
			m.acknowledged = append(m.acknowledged, n)
		}
	}
}

func (m *moving) verifyLoads() {
	for _, p := range m.Nodes {
		p.Start()
	}
	m.Await("every member to be active, with its slots", func() bool {
		time.Sleep(time.Second)
		placed := m.anchor.Node.Replica.Routes()
		return !slices.ContainsFunc(m.Nodes, func(p *testcluster.Process) bool {
			member, routes := placed.Placement.Member(p.Name), p.Node.Replica.Routes()
			if member != nil && errors.Is(p.Node.Err(), controller.ErrLeft) {
				m.Fatalf("%s has stopped, and is a member", p.Name)
			}
			return member != nil && (member.State != placement.Active || !placed.Placement.Slots(p.Name).Minus(routes.Served()).Empty())
		})
	})
	r := m.anchor.Node.Replica
	head, rows := must.Get(r.Sync(m.Context())), map[string]int{}
	all, _, err := r.Scan(m.Context(), head, tuple.Filter{ResourceType: "doc"}, "", 1<<20)
	if err != nil {
		m.Fatal(err)
	}
	for _, row := range all {
		rows[row.Subject.ID]++
	}
	for _, n := range m.acknowledged {
		if got := rows[fmt.Sprint(n)]; got != rowsPerMovedLoad {
			m.Errorf("P1: load %d has %d of its %d rows", n, got, rowsPerMovedLoad)
		}
	}
	m.note("%d loads were acknowledged", len(m.acknowledged))
}
