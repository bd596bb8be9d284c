package proxy_test

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

func TestOnlyACallerWithAKeyMaySendAllOfARefusedImport(t *testing.T) {
	const badRow = `{"relationships": [{"resource": {"objectType": "none", "objectId": "1"}, "relation": "viewer", "subject": {"object": {"objectType": "user", "objectId": "1"}}}]}`
	body := strings.Repeat(badRow+"\n", 200_000)
	simulate(t, testcluster.Options{}, "", func(w *world) {
		defer time.Sleep(time.Second) // net/http lingers over a connection that it closes.
		send := func(key string) (code int, _ error) {
			conn := must.Get(w.proxy.Dial(w.Context(), ""))
			defer conn.Close()
			const request = "POST /v1/relationships/importbulk HTTP/1.1\r\nHost: pemba\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
			if _, err := fmt.Fprintf(conn, request, key, len(body), body); err != nil {
				return 0, err
			}
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				return 0, err
			}
			return reply.StatusCode, reply.Body.Close()
		}
		if code, err := send(testcluster.Key); code != http.StatusBadRequest {
			w.Errorf("with a key, the caller got %d and %v", code, err)
		}
		if code, err := send("wrong"); err == nil {
			w.Errorf("with none, its whole body was read, and it got %d", code)
		}
		w.Network.Cut(w.Nodes[0].Name, w.proxy.Name)
		defer w.Network.Heal(w.Nodes[0].Name, w.proxy.Name)
		time.Sleep(30 * time.Second)
		if code, err := send(testcluster.Key); code != http.StatusServiceUnavailable {
			w.Errorf("with a key and no node, the caller got %d and %v", code, err)
		}
	})
}
