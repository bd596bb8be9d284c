package simulated

import (
	"context"
	"sync"
	"testing"

	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/query/check"
	"quillhouse.example/pemba/internal/storage/replica"
)

// batchOutcomes is a check.Receiver.
type batchOutcomes struct {
	*testing.T
	byTag   []check.Outcome
	pending sync.WaitGroup
}

func (o *batchOutcomes) Checked(tag int, outcome check.Outcome) {
	o.byTag[tag] = outcome
	o.pending.Done()
}

func (o *batchOutcomes) Context(int) context.Context { return o.T.Context() }

// compareInOneBatch gives each of many checks one of the snapshots, and returns the most rounds that one took.
func (m *meshed) compareInOneBatch(snapshots ...*replica.Snapshot) (rounds int) {
	const checks = 150
	batch, outcomes := m.asker.Node.Engine.NewBatch(), &batchOutcomes{T: m.T, byTag: make([]check.Outcome, checks)}
	outcomes.pending.Add(checks)
	var queries [checks]reference.Query
	var at [checks]*replica.Snapshot
	for i := range checks {
		q := m.Query()
		queries[i], at[i] = q, snapshots[m.IntN(len(snapshots))]
		batch.Start(at[i], &check.Request{Resource: q.Resource, Permission: q.Permission, Subject: q.Subject, Context: q.Context}, outcomes, i)
	}
	batch.Flush()
	outcomes.pending.Wait()
	for i, got := range outcomes.byTag {
		m.judge(at[i], queries[i], referenceAnswers[got.Answer], got.Err)
		rounds = max(rounds, got.Rounds)
	}
	return rounds
}

func TestEachCheckOfABatchKeepsItsSnapshotAndItsContext(t *testing.T) {
	inMesh(t, testcluster.Options{}, func(m *meshed) {
		m.compareInOneBatch(m.edit(), m.setSchema(meshSchema+"\n"), m.redraw(), m.importRows(), m.redraw())
		if m.asker.Node.Engine.Stats().Batched == 0 {
			m.Error("no checks were decided together")
		}
	})
}
