package e2e

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// standIns take the place of a region's nodes behind deploy/haproxy.cfg. Each gives its number in the header Node.
type standIns struct {
	securedRegion
	balancer *program
	// checked is set once a health check has got past its handshake.
	checked atomic.Bool
}

func startStandIns(t *testing.T, handshakeTime time.Duration) *standIns {
	haproxy := findHAProxy(t)
	t.Parallel()
	dir := t.TempDir()
	s := &standIns{securedRegion: securedRegion{dir: dir, trust: writeCertificate(t, dir), spare: loopback(freePorts(t))}}
	certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, "api.crt"), filepath.Join(dir, "api.key"))
	must(t, err)
	for i := range s.apis {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			s.checked.CompareAndSwap(false, r.URL.Path == "/healthz")
			w.Header().Set("Node", strconv.Itoa(i))
		}))
		node.Config.ErrorLog = log.New(io.Discard, "", 0)
		node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(handshakeTime)
			return nil, nil
		}}
		node.StartTLS()
		t.Cleanup(node.Close)
		s.apis[i] = node.Listener.Addr().String()
	}
	s.balancer = s.balance(t, haproxy, "retries 3")
	return s
}

func TestHAProxyWaitsForASlowHandshake(t *testing.T) {
	s := startStandIns(t, 650*time.Millisecond)
	s.balancer.await("a health check had outlasted its handshake", s.checked.Load)
}

// A machine that has strayed in has the fewest connections. If it got every new one, clients would not find the real nodes.
func TestHAProxyGoesOnDealingToTheNodeWithMostConnections(t *testing.T) {
	s, kept := startStandIns(t, 0), 0
	s.balancer.await("one node had many more connections than the other", func() bool {
		transport := &http.Transport{TLSClientConfig: s.trust.Clone()}
		t.Cleanup(transport.CloseIdleConnections)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+s.spare, nil)
		must(t, err)
		response, err := transport.RoundTrip(request)
		if err != nil {
			return false
		}
		if must(t, response.Body.Close()); response.Header.Get("Node") == "0" {
			kept++
		} else {
			transport.CloseIdleConnections()
		}
		return kept == 16
	})
}
