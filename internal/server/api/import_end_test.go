package api_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// Node.js cancels so. It answers no ping in between, however long its event loop is busy.
func TestAnImportThatIsEndedAndThenResetCommitsNothing(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, admin *testcluster.Client) {
		rows := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{relationship(anaViews)}}
		for name, sendAndEnd := range map[string]func(context.Context, *testcluster.Deafness){
			"gRPC": func(ctx context.Context, link *testcluster.Deafness) {
				c := testcluster.Connect(t, link.Node.API, testcluster.Key, grpc.WithContextDialer(link.Dial))
				stream := must.Get(c.ImportBulkRelationships(ctx))
				link.On.Store(true)
				must.Do(stream.Send(rows))
				_, _ = stream.CloseAndRecv() // It is cancelled.
			},
			"JSON": func(ctx context.Context, link *testcluster.Deafness) {
				transport := &http.Transport{Protocols: new(http.Protocols), DisableKeepAlives: true,
					DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return link.Dial(ctx, address) }}
				transport.Protocols.SetUnencryptedHTTP2(true)
				post := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "http://node/v1/relationships/importbulk", strings.NewReader(protojson.Format(rows))))
				post.Header.Set("Authorization", "Bearer "+testcluster.Key)
				link.On.Store(true)
				if response, err := transport.RoundTrip(post); err == nil {
					_ = response.Body.Close()
				}
			},
		} {
			for _, busy := range []time.Duration{5 * time.Millisecond, 3 * time.Second} {
				link := &testcluster.Deafness{Node: cluster.Nodes[0]}
				ctx, cancel := context.WithCancel(t.Context())
				time.AfterFunc(busy, cancel)
				sendAndEnd(ctx, link)
				time.Sleep(time.Millisecond)
				link.On.Store(false)
				time.Sleep(time.Minute)
				if got := everything(t, admin); len(got) > 0 {
					t.Errorf("over %s, a reset after %v left %q", name, busy, got)
					admin.MustWrite(testcluster.Delete(got...))
				}
			}
		}
	})
}

func TestTheRepeatOfASavedLargeImportIsNeverCalledUnsaved(t *testing.T) {
	simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster, c *testcluster.Client) {
		const guest = "doc:plan#guest@user:ana"
		c.MustWriteSchema(strings.Replace(documents, "relation banned", "relation guest: user\nrelation banned", 1))
		rows := append([]string{guest}, numbered("doc:%d#viewer@user:ana", loading.SmallRelationships+2000)...)
		keyed := metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "import-1")
		first := must.Get(importIn(keyed, t, c, rows))

		c.MustWrite(testcluster.Delete(guest))
		c.MustWriteSchema(documents)
		if again, err := importIn(keyed, t, c, rows); again.GetToken() != first.GetToken() {
			t.Errorf("after a change of schema, the repeat gave %v and %v", again, err)
		}
		_, err := importIn(metadata.AppendToOutgoingContext(t.Context(), wire.IdempotencyKey, "import-2"), t, c, rows)
		wantError(t, err, codes.FailedPrecondition, "UNKNOWN_RELATION_OR_PERMISSION", "guest")

		cluster.Voters[0].Stop()
		_, err = importIn(keyed, t, c, rows)
		wantError(t, err, codes.Unavailable, "", "another with its Idempotency-Key may be")
	})
}
