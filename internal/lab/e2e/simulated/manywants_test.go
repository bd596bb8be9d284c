package simulated

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/server/node"
)

// stingy processors keep the governor waiting for a second at a time, once they have been told to.
type stingy struct{ isSo atomic.Bool }

func (*stingy) AwaitRest(time.Duration) {}

func (s *stingy) Idle() bool { return !s.isSo.Load() }

func (s *stingy) Await(time.Duration) bool {
	if s.isSo.Load() {
		time.Sleep(time.Second)
	}
	return s.Idle()
}

func TestACheckOfManyGroupsReadsItsSubjectsListWithoutWaitingForASlice(t *testing.T) {
	const groups, users, memberships = 100, 12, 20 // A list of so many edits is left to the readers of the disk.
	processors := new(stingy)
	small := func(c *node.Config) {
		c.Thresholds.SkeletonBytes, c.Thresholds.HaloBytes, c.Processors = 1, 1, processors
	}
	inMesh(t, testcluster.Options{Cells: 1, Configure: small}, func(m *meshed) {
		var rows []string
		for i := range groups {
			rows = append(rows, fmt.Sprintf("team:wide#member@team:part-%d#within", i))
		}
		for i := range users * memberships {
			rows = append(rows, fmt.Sprintf("team:other-%d#member@user:u%d", i, i%users))
		}
		revision := m.write(testcluster.Touch(rows...)).Revision
		time.Sleep(time.Second)
		diskReads := func() (count uint64) {
			for _, p := range m.Nodes {
				count += p.Node.Engine.Stats().Disk
			}
			return count
		}
		before := diskReads()
		processors.isSo.Store(true)
		defer processors.isSo.Store(false)
		for i := range users {
			m.asker = m.Nodes[i%len(m.Nodes)]
			at, began := must(m.asker.Node.Replica.Await(m.Context(), revision)), time.Now()
			if m.compareChecks(at, []string{fmt.Sprintf("team:wide#within@user:u%d", i)}); time.Since(began) > 100*time.Millisecond {
				m.Errorf("a check took %v", time.Since(began))
			}
		}
		if reads := diskReads() - before; reads < users {
			m.Errorf("only %d lists were left to the readers of the disk", reads)
		}
	})
}
