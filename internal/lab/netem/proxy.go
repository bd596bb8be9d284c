// Package netem delays, slows and cuts the links between the processes of a local cluster, from outside them.
//
// The processes dial each other through one HTTP CONNECT proxy, and name themselves in the
// request. So the proxy knows both ends of every link, and the serving code knows nothing
// of the conditions. The same port takes control requests (see Control).
package netem

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"quillhouse.example/pemba/internal/platform/mesh"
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

// Config describes a cluster to its proxy.
type Config struct {
	Hosts []Host
	// Key guards control requests. A tunnel needs none: it leads only to a port that demands mutual TLS.
	Key string
	// CarryAll also carries the links between nodes of one region, so that they can be cut. Otherwise
	// those nodes are told to connect directly, which keeps the proxy out of the path of a check.
	CarryAll bool
	// Machines takes the orders that are not about links. If it is nil, they are refused.
	Machines Machines
}

// Machines slows the hosts themselves. A zero value ends the fault.
type Machines interface {
	SlowDisk(host string, syncTime time.Duration) error
	SlowCPU(host string, s Stutter) error
}

// Proxy carries connections between hosts.
type Proxy struct {
	config Config
	byName map[string]Host
	byAddr map[string]Host
	faults *faults
}

// New returns a proxy with no faults.
func New(config Config) *Proxy {
	p := &Proxy{config: config, byName: map[string]Host{}, byAddr: map[string]Host{}, faults: newFaults()}
	for _, h := range config.Hosts {
		p.byName[h.Name], p.byAddr[h.Addr] = h, h
	}
	return p
}

// Lagging returns a proxy for one node on a real network. It only delays what the voters at the given
// addresses send to that node, which makes its other connections directly. It takes no orders.
func Lagging(node string, voters []string, delay time.Duration) *Proxy {
	hosts := []Host{{Name: node}}
	for _, addr := range voters {
		hosts = append(hosts, Host{Name: addr, Addr: addr, Voter: true})
	}
	p := New(Config{Hosts: hosts, Key: rand.Text()})
	p.faults.change(func(c *conditions) { c.lag[node] = delay })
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

func (p *Proxy) tunnel(ctx context.Context, w http.ResponseWriter, r *http.Request) {
	from, knownCaller := p.byName[r.Header.Get(mesh.CallerHeader)]
	to, knownTarget := p.byAddr[r.Host]
	neighbours := from.Region == to.Region && !from.Voter && !to.Voter
	if !knownCaller || !knownTarget || (neighbours && !p.config.CarryAll) {
		w.WriteHeader(mesh.StatusGoDirect)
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
