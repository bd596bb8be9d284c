package home

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/query/subproblem"
)

func TestLongSearchesThatGiveWayHoldUpNoQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const long = 5
		idle, slice := newSearchers(2), make(chan struct{})
		var finished atomic.Int32
		search := func(links int) {
			budget := &searchBudget{ctx: t.Context(), step: func() { <-slice }}
			idle.run(budget, func(*subproblem.Searcher) {
				if budget.Allows(1) && budget.Allows(links-1) {
					finished.Add(1)
				}
			})
		}
		var searches sync.WaitGroup
		for range long {
			searches.Go(func() { search(4 * quickLinks) })
			synctest.Wait()
		}
		if search(quickLinks); finished.Load() != 1 {
			t.Errorf("%d searches ended before any slice was given, want the quick one", finished.Load())
		}
		close(slice)
		if searches.Wait(); finished.Load() != long+1 {
			t.Errorf("only %d searches ended", finished.Load())
		}
	})
}
