package proxy_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestChecksThatHaveExpiredDoNotHoldUpLaterOnes(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		key := tuple.MustParse("doc:plan#viewer@user:ana")
		check := func(padBytes int, limit time.Duration) error {
			ctx, cancel := context.WithTimeout(w.Context(), limit)
			defer cancel()
			padding := map[string]any{"pad": strings.Repeat("x", padBytes)}
			_, _, err := w.client.Check(ctx, nil, reference.Query{Resource: key.Resource, Permission: key.Relation, Subject: key.Subject, Context: padding})
			return err
		}
		must.Do(check(0, time.Second))
		w.Network.Obstruct(w.proxy.Name, w.Nodes[0].Name, netem.NewBottleneck(netem.Slowness{BytesPerSecond: 200_000}, 1))
		var burst sync.WaitGroup
		for range 2000 {
			burst.Go(func() { _ = check(3000, 100*time.Millisecond) }) // The link has room for a third of them.
			time.Sleep(5 * time.Millisecond)
		}
		burst.Wait()
		time.Sleep(10 * time.Second)
		if err := check(0, time.Second); err != nil {
			w.Errorf("10 s after the burst, a check gave %v", err)
		}
	})
}
