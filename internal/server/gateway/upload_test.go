package gateway

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
)

// refuser refuses an import at its first message.
type refuser struct {
	v1.UnimplementedPermissionsServiceServer
}

func (refuser) ImportBulkRelationships(stream grpc.ClientStreamingServer[v1.ImportBulkRelationshipsRequest, v1.ImportBulkRelationshipsResponse]) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	return status.Error(codes.InvalidArgument, "a bad row")
}

func TestARefusedImportGetsItsStatusWhetherOrNotItsClientSendsItAll(t *testing.T) {
	const bodyBytes = 64 << 20 // More than the sockets hold.
	server := httptest.NewServer(gatewayOf(refuser{}))
	defer server.Close()
	for _, c := range [][3]string{{"", "{}", "a bad row"}, {"", "!!", "invalid character"}, {"?x=1", "{}", "query"}} {
		query, first, want := c[0], c[1], c[2]
		for _, sentBytes := range []int{bodyBytes, 64 << 10} {
			conn := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String()))
			_, err := fmt.Fprintf(conn, "POST /v1/relationships/importbulk%s HTTP/1.1\r\nHost: pemba\r\nContent-Length: %d\r\n\r\n", query, bodyBytes)
			message := first + strings.Repeat(" ", 8<<10-len(first))
			for sent := 0; err == nil && sent < sentBytes; sent += len(message) {
				_, err = io.WriteString(conn, message)
			}
			var text []byte
			if err == nil {
				text, err = readRefusal(conn)
			}
			if err != nil || !strings.Contains(string(text), want) {
				t.Errorf("after %d bytes that begin with %s, the client got %q and %v", sentBytes, first, text, err)
			}
			must.Do(conn.Close())
		}
	}
}

func readRefusal(conn net.Conn) ([]byte, error) {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusBadRequest || reply.ContentLength <= 0 { // Without a length, it would end only with the request.
		return nil, fmt.Errorf("the status is %d, and the length %d", reply.StatusCode, reply.ContentLength)
	}
	return io.ReadAll(reply.Body)
}
