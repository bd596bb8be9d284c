package simulated

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/query/check"
)

// restartBeforeTheVoters cuts the power of a cluster, and starts its voters a minute after its nodes and a call of meanwhile.
func restartBeforeTheVoters(c *testcluster.Cluster, meanwhile func()) {
	for _, p := range c.Nodes {
		must(p.Node.Replica.Store().Sync())
	}
	c.CrashAll()
	for _, p := range c.Nodes {
		p.Start()
	}
	time.Sleep(time.Minute)
	meanwhile()
	for _, p := range c.Voters {
		p.Start()
	}
	c.AwaitServing()
	time.Sleep(2 * time.Second)
}

func TestASavedSkeletonWaitsForALogThatIsLate(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		m.Await("a save", func() bool { return m.state().Saves > 0 })
		m.edit()
		restartBeforeTheVoters(m.Cluster, func() {
			node := m.asker.Node
			if m.state().Objects == 0 || !node.Replica.Store().IsLoaded() {
				m.Errorf("the node has not read its disk while it waited: %+v", m.state())
			}
			if node.API.Serving() || node.Replica.Head().Revision != 0 || m.state().Restored {
				m.Errorf("the node serves what the log has not vouched for: %+v", m.state())
			}
		})
		if !m.state().Restored {
			m.Errorf("the skeleton is %+v", m.state())
		}
		m.writer = m.Nodes[1].Client()
		m.compare(m.edit())
	})
}

func TestSavedHalosWaitForALogThatIsLate(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inTowers(t, check.Thresholds{}, func(f *forest) {
		f.setSchema(f.settled().Schema.Text + "\n") // That has every node save its halo.
		time.Sleep(3 * time.Second)
		restartBeforeTheVoters(f.cluster, func() {})
		var restored uint64
		for _, p := range f.cluster.Nodes {
			restored += p.Node.Engine.Stats().Halo.Restored
		}
		if restored == 0 {
			f.Error("no node restored its halo")
		}
	})
}
