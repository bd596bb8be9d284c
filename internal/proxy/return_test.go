package proxy_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestNoCheckFailsWhenTheFirstOfALostRegionsNodesComesBack(t *testing.T) {
	for name, cells := range map[string]int{"it owns half of the data": 1, "it owns all": 2} {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{Regions: 3, Nodes: 2, Cells: cells}, "router", func(w *world) {
				for _, p := range w.Nodes[:2] {
					w.Network.Cut(p.Name, w.proxy.Name)
					defer w.Network.Heal(p.Name, w.proxy.Name)
				}
				w.load(20*time.Millisecond, 2*time.Second)

				const checkBytes, capacity = 26, 1000
				first := w.Nodes[0]
				defer w.SlowLinks([]string{w.proxy.Name}, testcluster.Names(first), netem.Slowness{BytesPerSecond: checkBytes * capacity})()
				w.Network.Heal(first.Name, w.proxy.Name)
				var failed atomic.Int64
				var checks sync.WaitGroup
				for range 4 * 50 {
					for doc := range 2 * capacity / 50 {
						checks.Go(func() {
							if _, err := w.client.CheckPermission(w.Context(), view(doc%docs)); err != nil {
								failed.Add(1)
							}
						})
					}
					time.Sleep(time.Second / 50)
				}
				if checks.Wait(); failed.Load() > 0 {
					w.Errorf("%d checks failed", failed.Load())
				}
			})
		})
	}
}
