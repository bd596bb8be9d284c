package proxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Node.js cancels so. It answers no ping in between, however long its event loop is busy.
func TestAnImportThatIsEndedAndThenResetCommitsNothing(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		const row = "doc:imported#viewer@user:ana"
		rows := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must.Get(wire.Relationship(testcluster.Touch(row)[0].Tuple))}}
		post := func(ctx context.Context, link *testcluster.Deafness, body io.Reader) {
			transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true,
				DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return link.Dial(ctx, address) }}
			transport.Protocols.SetUnencryptedHTTP2(true)
			request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "http://pemba/v1/relationships/importbulk", body))
			request.Header.Set("Authorization", "Bearer "+testcluster.Key)
			if response, err := transport.RoundTrip(request); err == nil {
				_ = response.Body.Close()
			}
		}
		for name, sendAndEnd := range map[string]func(context.Context, *testcluster.Deafness, bool){
			"gRPC": func(ctx context.Context, link *testcluster.Deafness, deaf bool) {
				c := testcluster.Connect(w.T, w.proxy.API, testcluster.Key, grpc.WithContextDialer(link.Dial))
				stream := must.Get(c.ImportBulkRelationships(ctx))
				link.On.Store(deaf)
				must.Do(stream.Send(rows))
				_, _ = stream.CloseAndRecv()
			},
			"JSON with a length": func(ctx context.Context, link *testcluster.Deafness, deaf bool) {
				link.On.Store(deaf)
				post(ctx, link, strings.NewReader(protojson.Format(rows)))
			},
			"JSON without": func(ctx context.Context, link *testcluster.Deafness, deaf bool) {
				link.On.Store(deaf)
				post(ctx, link, io.MultiReader(strings.NewReader(protojson.Format(rows))))
			},
		} {
			for _, resets := range []bool{true, false} {
				link := &testcluster.Deafness{Through: w.proxy}
				ctx, cancel := context.WithCancel(w.Context())
				time.AfterFunc(3*time.Second, cancel)
				sendAndEnd(ctx, link, resets)
				time.Sleep(time.Millisecond)
				link.On.Store(false)
				time.Sleep(5 * time.Second)
				if committed := w.client.MustAllow(wire.Latest(), row); committed == resets {
					w.Errorf("%s: reset is %v, and committed is %v", name, resets, committed)
				}
				w.client.MustWrite(testcluster.Delete(row))
			}
		}
	})
}
