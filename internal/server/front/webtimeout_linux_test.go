package front

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
)

// The wait is only a least length, so a busy machine cannot fail this test.
func TestTheTimeoutOfAWriteOverHTTPRunsWhileItWaitsInTheSocket(t *testing.T) {
	const kernelTick = 10 * time.Millisecond
	s, deadlines := newEchoServer(), make(chan time.Time, 1)
	s.config.MethodOf = func(string) string { return v1.PermissionsService_WriteRelationships_FullMethodName }
	s.config.HTTP = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		deadline, _ := r.Context().Deadline()
		deadlines <- deadline
	})
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	conn := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer conn.Close()
	must.Get(fmt.Fprint(conn, "POST /write HTTP/1.1\r\nHost: pemba\r\nAuthorization: Bearer key\r\nGrpc-Timeout: 1H\r\nContent-Length: 2\r\n\r\n{}"))
	for sender := (&socket{Conn: conn}); sender.unacknowledged(); {
		time.Sleep(time.Millisecond)
	}
	arrivedBy := time.Now()
	time.Sleep(10 * kernelTick)
	go func() { _ = s.Serve(listener) }()
	defer s.Stop(t.Context())
	if late := (<-deadlines).Sub(arrivedBy) - time.Hour; late > kernelTick || late < -time.Hour/2 {
		t.Errorf("the timeout counts from %v after the write arrived", late)
	}
}
