package proxy_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// Go's gRPC refuses to send such headers, and other languages' do not.
func TestAHeaderThatGRPCForbidsIsDroppedOrRefusedClearly(t *testing.T) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.proxy.Dial(ctx, addr) }}
		transport.Protocols.SetUnencryptedHTTP2(true)
		defer transport.CloseIdleConnections()
		for header, want := range map[[2]string]codes.Code{
			{"X-User", "Zoë"}: codes.OK, {"X-Request-Id", "Zoë"}: codes.OK, {"X-Price-In-$", "1"}: codes.OK,
			{"Idempotency-Key", "Zoë"}: codes.InvalidArgument, {"Pemba-Assume", "doc:1#viewer@user:zoë"}: codes.InvalidArgument,
			{"Authorization", "Bearer Zoë"}: codes.Unauthenticated,
		} {
			var emptyMessage [5]byte
			request := must.Get(http.NewRequestWithContext(w.Context(), http.MethodPost, "http://pemba"+v1.SchemaService_ReadSchema_FullMethodName, bytes.NewReader(emptyMessage[:])))
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {"Bearer " + testcluster.Key}}
			request.Header.Set(header[0], header[1])
			reply, err := transport.RoundTrip(request)
			must.Do(err)
			must.Get(io.Copy(io.Discard, reply.Body))
			must.Do(reply.Body.Close())
			if got := cmp.Or(reply.Header.Get("Grpc-Status"), reply.Trailer.Get("Grpc-Status")); got != fmt.Sprint(int(want)) {
				w.Errorf("%q gives the code %s: %s; want %v", header, got, reply.Header.Get("Grpc-Message"), want)
			}
		}
	})
}
