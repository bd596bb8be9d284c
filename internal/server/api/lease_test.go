package api_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/feed"
	"quillhouse.example/pemba/internal/model/change"
)

// dearChange is one that gets a lease. Its proposal takes about 11 s to cross a link of its rate.
type dearChange struct {
	rows, bytesPerSecond int
	make                 func(ctx context.Context, c *testcluster.Client, rows []string) error
}

var dearChanges = map[string]dearChange{
	"a large write": {1000, 40_000, func(ctx context.Context, c *testcluster.Client, rows []string) error {
		return errorOf(c.Write(ctx, testcluster.Touch(rows...)))
	}},
	"a small import":    {100, 9_000, importRows},
	"a streamed import": {10_100, 15_000, importRows},
}

func importRows(ctx context.Context, c *testcluster.Client, rows []string) error {
	stream := must.Get(c.ImportBulkRelationships(ctx))
	request := new(v1.ImportBulkRelationshipsRequest)
	for _, text := range rows {
		request.Relationships = append(request.Relationships, relationship(text))
	}
	must.Do(stream.Send(request))
	return errorOf(stream.CloseAndRecv())
}

func (d dearChange) send(ctx context.Context, c *testcluster.Client) error {
	rows := make([]string, d.rows)
	for i := range rows {
		id := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, i)))
		for d.rows <= 1000 && len(id) < 200 {
			id += fmt.Sprintf("%x", sha256.Sum256([]byte(id)))
		}
		rows[i] = fmt.Sprintf("doc:%s#viewer@user:%s", id, id[:len(id)*3/4])
	}
	return d.make(ctx, c, rows)
}

// eachOnASlowLink gives a test the count of the attempts that the log has been sent.
func eachOnASlowLink(t *testing.T, test func(*testing.T, *testcluster.Cluster, dearChange, *atomic.Int32)) {
	testcluster.SkipOnRealClock(t)
	for name, d := range dearChanges {
		t.Run(name, func(t *testing.T) {
			simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
				c.MustWrite(testcluster.Delete(anaViews))
				time.Sleep(time.Second)
				var attempts atomic.Int32
				cluster.Nodes[0].Node.Feed.Observe(func(a feed.Attempt) {
					if a.Kind != change.Tick {
						attempts.Add(1)
					}
				})
				defer cluster.SlowLinks(testcluster.Names(cluster.Nodes...), testcluster.Names(cluster.Voters...), netem.Slowness{BytesPerSecond: d.bytesPerSecond})()
				test(t, cluster, d, &attempts)
			})
		})
	}
}

func TestALargeWriteOrAnImportIsNotSavedLongAfterItsCallerHasHungUp(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Hour} {
		t.Run(timeout.String(), func(t *testing.T) {
			eachOnASlowLink(t, func(t *testing.T, cluster *testcluster.Cluster, d dearChange, attempts *atomic.Int32) {
				ctx, hangUp := context.WithCancel(context.Background())
				time.AfterFunc(2*time.Second, hangUp)
				if timeout != 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, timeout)
					defer cancel()
				}
				c := cluster.Nodes[0].Client()
				wantError(t, d.send(ctx, c), codes.Canceled, "", "")
				time.Sleep(20 * time.Second)
				if saved := len(everything(t, c)); saved > 0 || attempts.Load() != 1 {
					t.Errorf("%d rows were saved, of %d attempts", saved, attempts.Load())
				}
			})
		})
	}
}

func TestALargeWriteOrAnImportWhoseCallerWaitsIsSentOnce(t *testing.T) {
	eachOnASlowLink(t, func(t *testing.T, cluster *testcluster.Cluster, d dearChange, attempts *atomic.Int32) {
		began := time.Now()
		err := d.send(context.Background(), cluster.Nodes[0].Client())
		if took := time.Since(began); err != nil || attempts.Load() != 1 || took < 9*time.Second {
			t.Errorf("it gave %v after %v and %d attempts, and should outlast its first lease", err, took, attempts.Load())
		}
	})
}

// No renewal can outrun a delay, so only a longer lease helps.
func TestAnImportOutlastsADelayThatIsLongerThanItsFirstLease(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		cluster.Network.Delay(cluster.Nodes[0].Name, cluster.Voters[0].Name, 3*time.Second)
		must.Do(importRows(context.Background(), c, []string{anaViews}))
		wantSame(t, everything(t, c), []string{anaViews})
	})
}

func TestLargeWritesThatWaitOnTheirNodeSendNoRenewals(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		var mu sync.Mutex
		leftAt, firstRenewedAt := map[change.RequestID]time.Time{}, map[change.RequestID]time.Time{}
		cluster.Nodes[0].Node.Feed.Observe(func(a feed.Attempt) {
			mu.Lock()
			defer mu.Unlock()
			if !a.IsRenewal() {
				leftAt[a.ID] = a.Sent
			} else if first, seen := firstRenewedAt[a.Renews]; !seen || a.Sent.Before(first) {
				firstRenewedAt[a.Renews] = a.Sent
			}
		})
		defer cluster.SlowLinks(testcluster.Names(cluster.Nodes...), testcluster.Names(cluster.Voters...), netem.Slowness{BytesPerSecond: 600_000})()
		var writers sync.WaitGroup
		for range 8 { // The door lets three pass at first.
			writers.Go(func() {
				if err := dearChanges["a large write"].send(context.Background(), c); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		mu.Lock()
		defer mu.Unlock()
		for id, renewedAt := range firstRenewedAt {
			if renewedAt.Before(leftAt[id]) {
				t.Errorf("a write was renewed %v before it passed the door", leftAt[id].Sub(renewedAt))
			}
		}
		if len(firstRenewedAt) == 0 {
			t.Error("no write was renewed")
		}
	})
}
