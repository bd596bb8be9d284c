package simulated

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/server/node"
	"quillhouse.example/pemba/internal/storage/replica"
)

func readsAhead(c *node.Config) { c.Thresholds.AlwaysReadsAhead = true }

// stageMeshes stages three parts that repeat most of each other's relationships, on other terms. A spill may be zero.
func (m *meshed) stageMeshes(spill loading.ID) (commit func() *replica.Snapshot) {
	client, last := loading.Client{Conn: m.writer.Conn, Spill: spill}, map[tuple.Key]tuple.Tuple{}
	var parts []loading.ID
	for range 3 {
		rows := m.Rows(time.Now())
		parts = append(parts, must(client.StageRows(m.Context(), func(add func(*tuple.Tuple) error) error {
			for _, t := range rows {
				last[t.Key] = t
				if err := add(&t); err != nil {
					return err
				}
			}
			return nil
		})))
	}
	return func() *replica.Snapshot {
		outcome := must(client.Commit(m.Context(), loading.Commit{Load: parts[0], Parts: parts, Spill: spill, Overwrite: true}))
		var updates []tuple.Update
		for _, t := range last {
			updates = append(updates, tuple.Update{Tuple: t})
		}
		return m.record(&v1.ZedToken{Token: outcome.WrittenAt}, updates)
	}
}

// expectReadAhead commits an import, which the asker's skeleton must have without any time passing.
func (m *meshed) expectReadAhead(commit func() *replica.Snapshot) {
	m.Helper()
	count, before := m.state().ReadAhead, m.edit()
	imported := commit()
	synctest.Wait()
	if state := m.state(); state.ReadAhead != count+1 || state.Behind || !state.Subjects {
		m.Fatalf("just after import %d, the skeleton is %+v", count+1, state)
	}
	for _, at := range []*replica.Snapshot{before, imported, m.edit()} {
		m.expect(at, withSkeleton)
	}
}

func TestASkeletonHasAnImportAsSoonAsItIsCommitted(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{Configure: readsAhead}, func(m *meshed) {
		m.slowPeers(5 * time.Millisecond)
		for i := range byte(6) {
			m.redraw()
			m.expectReadAhead(m.stageMeshes(loading.ID{i % 2 * i}))
		}
	})
}

func TestAnImportIsReadAheadFromOtherRegionsIfTheOwnersLackTheirShares(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{Regions: 3, Cells: 1, Configure: readsAhead}, func(m *meshed) {
		m.Nodes[2].Crash()
		commit := m.stageMeshes(loading.ID{})
		m.Nodes[2].Start()
		m.AwaitServing()
		m.expectReadAhead(commit)
		m.AwaitSettled()

		commit = m.stageMeshes(loading.ID{})
		self := m.asker.Node.Replica.Routes().Self
		m.AddNode(fmt.Sprint(self.Region, "-new"), self.Region, self.Cell)
		m.AwaitSettled()
		m.expectReadAhead(commit)
	})
}

func TestOnlyABusyNodeReadsAnImportAhead(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		client, q, commit := m.asker.Client(), m.localQuery(), m.stageMeshes(loading.ID{})
		for range 200 {
			if _, _, err := client.Check(m.Context(), nil, q); err != nil {
				m.Fatal(err)
			}
			time.Sleep(10 * time.Millisecond)
		}
		m.expectReadAhead(commit)
		if state := m.Nodes[2].Node.Engine.Stats().Skeleton; state.ReadAhead != 0 {
			m.Errorf("an idle node's skeleton is %+v", state)
		}
	})
}
