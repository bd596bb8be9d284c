package proxy_test

import (
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestAStoppingProxyEndsAWatchThatWaitsForANodeAsUnavailable(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		client := w.proxy.Client(testcluster.Key)
		must.Get(client.ReadSchema(w.Context(), &v1.ReadSchemaRequest{}))
		w.Nodes[0].Stop()
		watch := must.Get(client.Watch(w.Context(), &v1.WatchRequest{}))
		time.Sleep(200 * time.Millisecond)
		w.proxy.Stop()
		if _, err := watch.Recv(); status.Code(err) != codes.Unavailable {
			w.Errorf("the watch ended with %v", err)
		}
	})
}
