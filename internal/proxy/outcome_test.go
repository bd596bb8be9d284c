package proxy_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/lab/lostreply"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func proxyThrough(cluster *testcluster.Cluster, dial lostreply.Dial) *testcluster.Proxy {
	return cluster.StartProxyOf("proxy", router.Config{Endpoints: []string{"relay:1"}, Plaintext: true, Dial: dial})
}

func TestAWriteIsDeniedOnlyIfANodeHasRefusedIt(t *testing.T) {
	lostreply.Run(t, func(t *testing.T, cluster *testcluster.Cluster, dial lostreply.Dial) error {
		_, err := proxyThrough(cluster, dial).Client(testcluster.Key).WriteSchema(t.Context(), &v1.WriteSchemaRequest{Schema: lostreply.Schema})
		return err
	})
}

func TestAWriteOverHTTPIsDeniedOnlyIfANodeHasRefusedIt(t *testing.T) {
	lostreply.Run(t, func(t *testing.T, cluster *testcluster.Cluster, dial lostreply.Dial) error {
		proxy := proxyThrough(cluster, dial)
		transport := &http.Transport{DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return proxy.Dial(ctx, addr) }}
		defer transport.CloseIdleConnections()
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://pemba/v1/schema/write", strings.NewReader(`{"schema": "`+lostreply.Schema+`"}`)))
		request.Header.Set("Authorization", "Bearer "+testcluster.Key)
		response, err := transport.RoundTrip(request)
		must.Do(err)
		defer response.Body.Close()
		switch response.StatusCode {
		case http.StatusOK:
			return nil
		case http.StatusServiceUnavailable:
			return status.Error(codes.Unavailable, response.Status)
		}
		return status.Error(codes.InvalidArgument, response.Status)
	})
}
