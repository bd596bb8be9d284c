package front

import (
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/protocol/wire"
)

const (
	// A client counts as calling for callingTime after its last check.
	callingTime = 2 * time.Second
	// maxSources bounds the size of a Traffic.
	maxSources = 4096
)

// Source is where a connection comes from: a machine, or a balancer in front of many.
type Source string

func (s *socket) source() Source { return Source(sourceOf(s.RemoteAddr()).String()) }

// Traffic describes what a port has lately had to do.
type Traffic struct {
	// PerSecond counts its inline calls, and Load is the share of its time that they have taken.
	PerSecond, Load float64
	// Sources are those that send it checks as ordinary calls.
	Sources []Source
}

// Traffic takes time in proportion to the connections.
func (s *Server) Traffic() (t Traffic) {
	t.PerSecond, t.Load = s.loop.recentWork()
	sources := map[Source]bool{}
	for _, c := range s.checkingConns() {
		if len(sources) < maxSources {
			sources[c.socket.source()] = true
		}
	}
	t.Sources = slices.Collect(maps.Keys(sources))
	return t
}

// checkingConns returns those that have lately brought a check as an ordinary call. A router's is left out: it chooses for itself.
func (s *Server) checkingConns() (checking []*conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	for _, c := range s.conns {
		if c != nil && now.Sub(time.Unix(0, c.checkedAt.Load())) < callingTime {
			checking = append(checking, c)
		}
	}
	return checking
}

// noteChecks is called for the first check of a read.
func (c *conn) noteChecks(o *opening) {
	c.backlog.timeout, _ = wire.ParseTimeout(o.timeout.String()) // A handler refuses a malformed one.
	if c.gathers || c.anonymous != nil {
		return
	}
	c.checkedAt.Store(c.readAt.UnixNano())
	if behind := c.server.config.Behind; behind != nil && (c.backlog.standing || c.overloaded) {
		behind()
	}
}

// SendAway asks the clients that send checks from some sources to connect again, and keeps those sources' new connections
// waiting, as Config.Warming does, until it is told to end. It returns how many connections it has asked to leave.
func (s *Server) SendAway(sources map[Source]bool) (sent int, end func()) {
	s.shunned.Store(&sources)
	for _, c := range s.checkingConns() {
		if sources[c.socket.source()] {
			c.drain()
			sent++
		}
	}
	return sent, func() { s.shunned.Store(nil) }
}

// shuns reports whether a new connection had better wait.
func (s *Server) shuns(c *conn) bool {
	sources := s.shunned.Load()
	return holds(s.config.Warming) || (sources != nil && (*sources)[c.socket.source()])
}
