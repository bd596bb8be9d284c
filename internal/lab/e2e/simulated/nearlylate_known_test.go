package simulated

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAWriteThatRacesSchemasIsPromptUnderALeaderThatIsNearlyLate(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "nearly-late-leader-holds-write", "a write took", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{Regions: 5, Delays: true}, raceSchemasBehindADelay)
	})
}

func raceSchemasBehindADelay(t *testing.T, cluster *testcluster.Cluster) {
	const delay = 200 * time.Millisecond // Commits are not late by that.
	const text = "definition user {}\ndefinition doc { relation viewer: user }\ndefinition extra%d {}"
	near, far := cluster.Nodes[0].Client(), cluster.Nodes[4].Client()
	near.MustWriteSchema(fmt.Sprintf(text, 0))
	time.Sleep(10 * time.Second)
	leader, rest := leaderFirst(t, cluster)[0], []string{}
	for _, p := range cluster.Processes() {
		if p != leader {
			rest = append(rest, p.Name)
		}
	}
	defer cluster.SlowLinks([]string{leader.Name}, rest, netem.Slowness{Delay: delay, Ramp: 4 * time.Second})()
	time.Sleep(4 * time.Second)
	var writing sync.WaitGroup
	defer writing.Wait()
	for i := range 40 {
		writing.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, _ = near.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: fmt.Sprintf(text, 1+i)}) // They are only rivals.
		})
		writing.Go(func() {
			began := time.Now()
			_, err := far.Write(t.Context(), testcluster.Touch("doc:plan#viewer@user:ben"))
			if took := time.Since(began); took > 3500*time.Millisecond {
				t.Errorf("a write took %v (%v)", took, err)
			}
		})
		time.Sleep(time.Second / 2)
	}
}
