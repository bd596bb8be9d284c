package proxy_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// post sends JSON through the proxy. Any further texts are a header's name and value.
type post func(path, body string, header ...string) (*http.Response, error)

func overEachHTTP(t *testing.T, test func(*world, post)) {
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("HTTP ", version), func(t *testing.T) {
			simulate(t, testcluster.Options{}, "", func(w *world) {
				transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return w.proxy.Dial(ctx, addr) }}
				transport.Protocols.SetHTTP1(version == 1)
				transport.Protocols.SetUnencryptedHTTP2(version == 2)
				defer transport.CloseIdleConnections()
				ctx, cancel := context.WithTimeout(w.Context(), 2*time.Minute)
				defer cancel()
				test(w, func(path, body string, header ...string) (*http.Response, error) {
					request := must.Get(http.NewRequestWithContext(ctx, http.MethodPost, "http://pemba"+path, strings.NewReader(body)))
					request.Header.Set("Authorization", "Bearer "+testcluster.Key)
					for i := 0; i < len(header); i += 2 {
						request.Header.Set(header[i], header[i+1])
					}
					return transport.RoundTrip(request)
				})
			})
		})
	}
}

func TestAStreamOverHTTPFailsWithItsNode(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"dead":   func(w *world) { w.Nodes[0].Crash() },
		"silent": func(w *world) { w.Network.Cut(w.Nodes[0].Name, w.proxy.Name) },
	} {
		t.Run(name, func(t *testing.T) {
			overEachHTTP(t, func(w *world, post post) {
				watch, err := post("/v1/watch", `{"optionalUpdateKinds": ["WATCH_KIND_INCLUDE_CHECKPOINTS"]}`)
				must.Do(err)
				defer watch.Body.Close()
				began := time.Now()
				fault(w)
				defer w.Network.Heal(w.Nodes[0].Name, w.proxy.Name)
				text, err := io.ReadAll(watch.Body)
				if failed := err != nil || strings.Contains(string(text), `"error"`); !failed || time.Since(began) > 21*time.Second {
					w.Errorf("the stream ended after %v with %v", time.Since(began), err)
				}
			})
		})
	}
}

func TestAWriteOverHTTPGetsItsNodesStatus(t *testing.T) {
	const badRow = `{"relationships": [{"resource": {"objectType": "none", "objectId": "1"}, "relation": "viewer", "subject": {"object": {"objectType": "user", "objectId": "1"}}}]}`
	overEachHTTP(t, func(w *world, post post) {
		expect := func(code int, path, body string, header ...string) {
			reply, err := post(path, body, header...)
			if err != nil {
				w.Fatalf("%s with %v: %v", path, header, err)
			}
			defer reply.Body.Close()
			if text, _ := io.ReadAll(reply.Body); reply.StatusCode != code {
				w.Errorf("%s with %v: %d %s", path, header, reply.StatusCode, text)
			}
		}
		const deletion = `{"relationshipFilter": {"resourceType": "folder"}}`
		expect(http.StatusOK, "/v1/relationships/delete", deletion, "Expect", "100-continue")
		expect(http.StatusBadRequest, "/v1/relationships/delete", deletion, "Grpc-Timeout", "soon")
		expect(http.StatusBadRequest, "/v1/relationships/importbulk", strings.Repeat(badRow+"\n", 50_000))
		w.Network.Cut(w.Nodes[0].Name, w.proxy.Name)
		defer w.Network.Heal(w.Nodes[0].Name, w.proxy.Name)
		expect(http.StatusServiceUnavailable, "/v1/relationships/delete", deletion)
	})
}

func TestCallersThatStallBlockNoCheckOverHTTP(t *testing.T) {
	for authorization, patience := range map[string]time.Duration{"none": time.Second, "Bearer " + testcluster.Key: 70 * time.Second} {
		t.Run(authorization, func(t *testing.T) { stallAndCheck(t, authorization, patience) })
	}
}

func stallAndCheck(t *testing.T, authorization string, patience time.Duration) {
	simulate(t, testcluster.Options{}, "", func(w *world) {
		defer time.Sleep(time.Second) // net/http lingers over a connection that it closes.
		for range 700 {
			conn := must.Get(w.proxy.Dial(w.Context(), ""))
			defer conn.Close()
			fmt.Fprintf(conn, "POST /v1/permissions/checkbulk HTTP/1.1\r\nHost: pemba\r\nAuthorization: %s\r\nContent-Length: 262144\r\n\r\n", authorization)
		}
		time.Sleep(patience)
		began := time.Now()
		if code, text := w.fetch(w.proxy.Dial, "/v1/permissions/checkbulk", testcluster.Key, "{}"+strings.Repeat(" ", 262_142)); code != http.StatusOK || time.Since(began) > time.Second {
			w.Errorf("beside callers with the key %q, after %v: %d %s", authorization, time.Since(began), code, text)
		}
	})
}

func TestEachOfManyCallersWithAWrongKeyIsToldSo(t *testing.T) {
	overEachHTTP(t, func(w *world, post post) {
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() {
				reply, err := post("/v1/schema/read", "{}", "Authorization", "Bearer wrong")
				if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusForbidden {
					w.Error(reply, err)
				}
			})
		}
		callers.Wait()
	})
}
