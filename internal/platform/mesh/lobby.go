package mesh

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// lobby holds the connections that have yet to show credentials. Anybody can open those, so when it is full a newcomer
// takes the place of one that has sent nothing, or else of one from a host that has more. It takes no other's, since
// peers that all connect at once would then keep each other from finishing.
type lobby struct {
	limit int

	mu sync.Mutex // guards guests
	// guests is in order of arrival.
	guests []*guest
}

type guest struct {
	net.Conn
	host  string
	spoke atomic.Bool
}

func (g *guest) Read(into []byte) (int, error) {
	n, err := g.Conn.Read(into)
	if n > 0 {
		g.spoke.Store(true)
	}
	return n, err
}

// enter returns nil if there is no room.
func (l *lobby) enter(conn net.Conn) *guest {
	g := &guest{Conn: conn, host: conn.RemoteAddr().String()}
	if host, _, err := net.SplitHostPort(g.host); err == nil {
		g.host = host
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) >= l.limit {
		i := l.displaced(g.host)
		if i < 0 {
			return nil
		}
		_ = l.guests[i].Close()
		l.guests = slices.Delete(l.guests, i, i+1)
	}
	l.guests = append(l.guests, g)
	return g
}

// displaced returns the index of the guest that gives way to one from a host, or -1.
func (l *lobby) displaced(host string) int {
	if i := slices.IndexFunc(l.guests, func(g *guest) bool { return !g.spoke.Load() }); i >= 0 {
		return i
	}
	counts, most := map[string]int{}, 0
	for _, g := range l.guests {
		counts[g.host]++
		most = max(most, counts[g.host])
	}
	if most <= 2*(counts[host]+1) {
		return -1
	}
	return slices.IndexFunc(l.guests, func(g *guest) bool { return counts[g.host] == most })
}

func (l *lobby) leave(g *guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guests = slices.DeleteFunc(l.guests, func(other *guest) bool { return other == g })
}
