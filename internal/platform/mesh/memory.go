package mesh

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"
)

// Memory is a network inside one process. It behaves as TCP does: connections are buffered, and a
// cut link stalls them without losing or reordering bytes. It works under testing/synctest.
type Memory struct {
	// mu guards everything in the network, its links and pipes included.
	mu        sync.Mutex
	listeners map[string]*memoryListener
	links     map[[2]string]*link
}

// link is one direction between two hosts.
type link struct {
	imitatesTCP bool
	cut         bool
	delay       time.Duration
	obstacle    Obstacle
	pipes       map[*pipe]struct{}
}

// NewMemory returns a network with no hosts, cuts or delays.
func NewMemory() *Memory {
	return &Memory{listeners: map[string]*memoryListener{}, links: map[[2]string]*link{}}
}

// Host returns the network as the named process sees it. Cuts and delays refer to these names.
func (m *Memory) Host(name string) Network { return memoryHost{m, name} }

// Cut stalls everything that one host sends to another. Call it twice to cut both ways.
func (m *Memory) Cut(from, to string) { m.change(from, to, func(l *link) { l.cut = true }) }

// Heal undoes Cut.
func (m *Memory) Heal(from, to string) { m.change(from, to, func(l *link) { l.cut = false }) }

// Delay sets how long bytes take from one host to another.
func (m *Memory) Delay(from, to string, delay time.Duration) {
	m.change(from, to, func(l *link) { l.delay = delay })
}

func (m *Memory) change(from, to string, edit func(*link)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.link(from, to)
	edit(l)
	for p := range l.pipes {
		p.changed.Broadcast()
	}
}

func (m *Memory) link(from, to string) *link {
	key := [2]string{from, to}
	if m.links[key] == nil {
		m.links[key] = &link{pipes: map[*pipe]struct{}{}}
	}
	return m.links[key]
}

type memoryHost struct {
	network *Memory
	name    string
}

func (memoryHost) Private() bool { return true }

func (h memoryHost) Listen(addr string) (net.Listener, error) {
	m := h.network
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.listeners[addr] != nil {
		return nil, fmt.Errorf("listen %s: address already in use", addr)
	}
	l := &memoryListener{host: h, addr: memoryAddr(addr)}
	l.changed.L = &m.mu
	m.listeners[addr] = l
	return l, nil
}

// Dial succeeds at once over a cut link, and it is the first exchange of bytes that stalls.
func (h memoryHost) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	m := h.network
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.listeners[addr]
	if l == nil {
		return nil, fmt.Errorf("dial %s: connection refused", addr)
	}
	there, back := newPipe(&m.mu, m.link(h.name, l.host.name)), newPipe(&m.mu, m.link(l.host.name, h.name))
	l.backlog = append(l.backlog, &memoryConn{in: there, out: back, local: l.addr, remote: memoryAddr(h.name)})
	l.changed.Broadcast()
	return &memoryConn{in: back, out: there, local: memoryAddr(h.name), remote: l.addr}, nil
}

type memoryListener struct {
	host    memoryHost
	addr    memoryAddr
	changed sync.Cond
	backlog []*memoryConn
	closed  bool
}

func (l *memoryListener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for len(l.backlog) == 0 {
		if l.closed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	conn := l.backlog[0]
	l.backlog = l.backlog[1:]
	return conn, nil
}

func (l *memoryListener) Close() error {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	if !l.closed {
		delete(l.host.network.listeners, string(l.addr))
	}
	for _, conn := range l.backlog {
		conn.shut()
	}
	l.closed, l.backlog = true, nil
	l.changed.Broadcast()
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.addr }

type memoryAddr string

func (memoryAddr) Network() string  { return "memory" }
func (a memoryAddr) String() string { return string(a) }
