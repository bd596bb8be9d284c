package proxy_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestStreamsThatAreNotReadKeepWithinTheBudget(t *testing.T) {
	const watchers, budgetInWindows, writes = 300, 256, 12
	simulate(t, testcluster.Options{}, "", func(w *world) {
		client := testcluster.Connect(w.T, w.proxy.API, testcluster.Key, grpc.WithContextDialer(w.proxy.Dial), grpc.WithStaticStreamWindowSize(64<<10))
		var watches []v1.WatchService_WatchClient
		for range watchers {
			watches = append(watches, must.Get(client.Watch(w.Context(), &v1.WatchRequest{})))
		}
		for i := range writes {
			time.Sleep(time.Second)
			w.client.MustWrite(longRows(i, 10))
		}
		time.Sleep(time.Second)
		kept := 0
		for _, watch := range watches {
			var err error
			for i := 0; i < writes && err == nil; i++ {
				_, err = watch.Recv()
			}
			if err == nil {
				kept++
			}
		}
		if kept > budgetInWindows || kept < budgetInWindows/4 {
			w.Errorf("%d watches were kept, each of which may hold a window of replies", kept)
		}
	})
}

// Each is late with every reply, but never for as long as a call may wait for room.
func TestStreamsThatAreReadSlowlyKeepWithinTheBudget(t *testing.T) {
	const watchers, budgetInWindows, writes = 300, 256, 30
	for _, pause := range []time.Duration{time.Second, 20 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			simulate(t, testcluster.Options{}, "", func(w *world) {
				ctx, cancel := context.WithCancel(w.Context())
				defer cancel()
				client := testcluster.Connect(w.T, w.proxy.API, testcluster.Key, grpc.WithContextDialer(w.proxy.Dial), grpc.WithStaticStreamWindowSize(64<<10))
				var kept atomic.Int32
				var readers sync.WaitGroup
				for range watchers {
					watch := must.Get(client.Watch(ctx, &v1.WatchRequest{}))
					must.Get(watch.Header())
					readers.Go(func() {
						for range writes {
							if time.Sleep(pause); watch.RecvMsg(new(emptypb.Empty)) != nil {
								return
							}
						}
						kept.Add(1)
					})
				}
				for i := range writes {
					w.Nodes[0].Client().MustWrite(longRows(i, 20))
				}
				readers.Wait()
				if kept := kept.Load(); kept > budgetInWindows || kept < budgetInWindows/4 {
					w.Errorf("%d watches were kept, each of which may hold a window of replies", kept)
				}
			})
		})
	}
}

func longRows(doc, count int) []tuple.Update {
	rows := make([]string, count)
	for j := range rows {
		rows[j] = fmt.Sprintf("doc:%d-%d#viewer@user:%s", doc, j, strings.Repeat("x", 1000))
	}
	return testcluster.Touch(rows...)
}
