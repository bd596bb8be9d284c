package proxy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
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
			rows := make([]string, 10)
			for j := range rows {
				rows[j] = fmt.Sprintf("doc:%d-%d#viewer@user:%s", i, j, strings.Repeat("x", 1000))
			}
			w.client.MustWrite(testcluster.Touch(rows...))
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
