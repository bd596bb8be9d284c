package voter

import (
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/change"
)

// Each write is as long as twenty ordinary ones, so the log takes the equal of 20,000 a second.
func TestALoneVoterGathersManyWritesOnlyForSeveralNodes(t *testing.T) {
	for name, c := range map[string]struct{ nodes, leastBatches, mostBatches int }{"one node": {1, 450, 500}, "two nodes": {2, 110, 130}} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 1, func(g *group) {
				h := g.hosts[0]
				h.SetLimits([]int{NoLimit, NoLimit}[:c.nodes])
				var writers sync.WaitGroup
				defer writers.Wait()
				writeForHalfASecond := func() (lastIndex int) {
					for range 500 {
						p := change.Proposal{ReadAt: h.Checkpoint().Revision, Body: change.Body{Kind: change.Write, Metadata: make([]byte, 20*ordinaryRecordBytes)}}
						writers.Go(func() {
							_, err := h.Propose(g.within(time.Minute), p)
							g.must(err)
						})
						time.Sleep(time.Millisecond)
					}
					_, _, index, _ := h.tail.read(0, 0)
					return int(index)
				}
				time.Sleep(time.Second)
				before := writeForHalfASecond()
				if batches := writeForHalfASecond() - before; batches < c.leastBatches || batches > c.mostBatches {
					g.Errorf("500 writes took %d batches", batches)
				}
			})
		})
	}
}
