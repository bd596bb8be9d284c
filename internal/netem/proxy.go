// Package netem delays and cuts the links between the processes of a local cluster, from outside them.
//
// The processes dial each other through one HTTP CONNECT proxy, and give their own name as the
// proxy's user name. So the proxy knows both ends of every link, and the serving code knows nothing
// of the conditions. The same port takes control requests (see Control).
package netem

import (
	"bytes"
	"context"
	"crypto/subtle"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// connectTimeout is how long a new connection waits for a cut link to heal.
const connectTimeout = 10 * time.Second

// Host is one process of the cluster.
type Host struct {
	Name   string
	Region string
	// Addr is where the host listens for its peers. The proxy connects to no other address.
	Addr string
	// Voter marks the hosts whose links to a node carry the log.
	Voter bool
}

// Proxy carries connections between hosts.
type Proxy struct {
	key    string
	byName map[string]Host
	byAddr map[string]Host
	faults *faults
}

// New returns a proxy for the given hosts. Both tunnels and control requests need the key.
func New(key string, hosts []Host) *Proxy {
	p := &Proxy{key: key, byName: map[string]Host{}, byAddr: map[string]Host{}, faults: newFaults()}
	for _, h := range hosts {
		p.byName[h.Name], p.byAddr[h.Addr] = h, h
	}
	return p
}

// Serve accepts connections until ctx ends, and then closes all of them.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		ReadHeaderTimeout: connectTimeout,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodConnect {
				p.tunnel(ctx, w, r)
			} else {
				p.control(w, r)
			}
		}),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (p *Proxy) isKey(candidate string) bool {
	return subtle.ConstantTimeCompare([]byte(candidate), []byte(p.key)) == 1
}

func (p *Proxy) tunnel(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	login := http.Request{Header: http.Header{"Authorization": r.Header["Proxy-Authorization"]}}
	name, key, _ := login.BasicAuth()
	from, known := p.byName[name]
	if !known || !p.isKey(key) {
		http.Error(w, "give a host's name and the key as the proxy's user and password", http.StatusProxyAuthRequired)
		return
	}
	to, known := p.byAddr[r.Host]
	if !known {
		http.Error(w, "not a host of this cluster", http.StatusForbidden)
		return
	}
	out, back := link{from, to}, link{to, from}
	far, err := p.connect(r.Context(), out, back)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer far.Close()
	near, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer near.Close()
	if _, err := io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}

	early, _ := buffered.Peek(buffered.Reader.Buffered())

	// The tunnel ends once either direction has delivered its last byte.
	ctx, end := context.WithCancel(ctx)
	var directions sync.WaitGroup
	directions.Go(func() { defer end(); carry(ctx, p.faults, out, io.MultiReader(bytes.NewReader(early), near), far) })
	directions.Go(func() { defer end(); carry(ctx, p.faults, back, far, near) })
	<-ctx.Done()
	near.Close()
	far.Close()
	directions.Wait()
}

// connect imitates a TCP handshake: it needs both directions, and takes one round trip.
func (p *Proxy) connect(ctx context.Context, out, back link) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if !p.faults.awaitOpen(ctx, out) || !p.faults.awaitOpen(ctx, back) ||
		!sleep(ctx, RoundTrip(out.from.Region, out.to.Region)) {
		return nil, errors.New("the link is cut")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", out.to.Addr)
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
