package front

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxAnonymous = 1024
	// anonymousTimeout ends an anonymous connection that has made no request for so long, and has no health watch.
	anonymousTimeout = 30 * time.Second

	// An anonymous connection is read anonymousReadBytes at a time, and a read costs readCostBytes more than it brings.
	anonymousReadBytes = 1 << 10
	readCostBytes      = 128
	// A connection has its own allowance, which no other can use up: at first enough for a handshake and a
	// full TLS record with a key in it, and after a request with none, enough for a health check each second.
	firstBytes        = 32 << 10
	ownBytes          = 2 << 10
	ownBytesPerSecond = 512
	// What is past that shares one allowance, which is under a tenth of a core's work.
	sharedBytesPerSecond = 256 << 10
	// A handshake takes up to a millisecond, so this is a quarter of each processor.
	handshakesPerSecond = 250
)

// anonymousSockets bounds the memory and the time that go to connections which have not shown a key.
//
// Every connection starts anonymous, so refusing new ones when there are too many would shut out the
// callers with keys. Room is made instead, at the cost of the largest group's least recent member. A group
// is the connections from one address that have made a request, or those that have not. So a flood from one
// address displaces only itself, and behind a proxy silent connections do not displace health watches,
// nor health watches a connection that is about to show its key.
type anonymousSockets struct {
	limit             int
	bytes, handshakes *rate.Limiter

	mu     sync.Mutex // Guards the rest, and the place of every visit.
	count  int
	groups map[groupKey]*group
}

type groupKey struct {
	source netip.Prefix
	asked  bool
}

type group struct {
	key    groupKey
	visits list.List // Least recent first.
	// A group has one place in the queue for each shared allowance.
	reading, handshaking chan struct{}
}

// visit is a connection's time as an anonymous one.
type visit struct {
	all    *anonymousSockets
	socket *socket
	// known is set once the connection has shown a key.
	known atomic.Bool
	// watches counts its streams that have had a response.
	watches atomic.Int32
	// ctx ends with the visit.
	ctx    context.Context
	cancel context.CancelFunc
	own    *rate.Limiter
	// Only the connection's reader uses these.
	owedBytes     int
	owesHandshake bool

	// place is nil once the visit has ended.
	place  *list.Element
	group  *group
	since  time.Time
	expiry *time.Timer
}

func newAnonymousSockets(limit int) *anonymousSockets {
	handshakes := handshakesPerSecond * runtime.GOMAXPROCS(0)
	return &anonymousSockets{
		limit: limit, groups: map[groupKey]*group{},
		bytes: rate.NewLimiter(sharedBytesPerSecond, sharedBytesPerSecond), handshakes: rate.NewLimiter(rate.Limit(handshakes), handshakes),
	}
}

// sourceOf returns an IPv4 address, or the network that one holder of IPv6 addresses has.
func sourceOf(remote net.Addr) netip.Prefix {
	tcp, _ := remote.(*net.TCPAddr)
	ip := tcp.AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(64, ip.BitLen())) // Peers with no address are one source.
	return source
}

// arrive begins a new connection's visit, and ends another if there are too many.
func (s *anonymousSockets) arrive(socket *socket, secure bool) {
	v := &visit{all: s, socket: socket, own: rate.NewLimiter(ownBytesPerSecond, firstBytes), owesHandshake: secure}
	socket.visit = v
	v.ctx, v.cancel = context.WithCancel(context.Background())
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count >= s.limit {
		s.displaced().dismiss()
	}
	v.expiry = time.AfterFunc(anonymousTimeout, v.expire)
	v.join(groupKey{source: sourceOf(socket.RemoteAddr())})
}

func (s *anonymousSockets) displaced() (oldest *visit) {
	most := 0
	for _, g := range s.groups {
		first, size := g.visits.Front().Value.(*visit), g.visits.Len()
		if size > most || (size == most && first.since.Before(oldest.since)) {
			oldest, most = first, size
		}
	}
	return oldest
}

func (v *visit) join(key groupKey) {
	s := v.all
	v.group = s.groups[key]
	if v.group == nil {
		v.group = &group{key: key, reading: make(chan struct{}, 1), handshaking: make(chan struct{}, 1)}
		s.groups[key] = v.group
	}
	v.place, v.since = v.group.visits.PushBack(v), time.Now()
	v.expiry.Reset(anonymousTimeout)
	s.count++
}

// leave reports false if the visit had ended already.
func (v *visit) leave() bool {
	if v.place == nil {
		return false
	}
	v.group.visits.Remove(v.place)
	if v.group.visits.Len() == 0 {
		delete(v.all.groups, v.group.key)
	}
	v.place = nil
	v.expiry.Stop()
	v.all.count--
	return true
}

func (v *visit) dismiss() {
	if v.leave() {
		v.cancel()
		go v.socket.dismiss()
	}
}

func (v *visit) expire() {
	v.all.mu.Lock()
	defer v.all.mu.Unlock()
	if v.watches.Load() > 0 && v.place != nil {
		v.expiry.Reset(anonymousTimeout)
	} else {
		v.dismiss()
	}
}

// requested notes a request, which has a valid key or not.
func (v *visit) requested(withKey bool) {
	if v.known.Load() {
		return
	}
	v.all.mu.Lock()
	defer v.all.mu.Unlock()
	switch {
	case !v.leave():
	case withKey:
		v.known.Store(true)
		v.cancel()
	default:
		v.own.SetBurst(ownBytes)
		v.join(groupKey{v.group.key.source, true})
	}
}

func (v *visit) end() {
	v.all.mu.Lock()
	defer v.all.mu.Unlock()
	v.leave()
	v.cancel()
}

// dismissed reports whether the visit ended without a key.
func (v *visit) dismissed() bool { return v.ctx.Err() != nil && !v.known.Load() }

// read pays for the last read before it makes the next, so the bytes that show a key never wait.
// A handshake is paid for before it begins, and only once the client has sent something.
func (v *visit) read(p []byte) (int, error) {
	if !v.own.AllowN(time.Now(), v.owedBytes) {
		v.awaitBytes()
	}
	if v.dismissed() {
		return 0, net.ErrClosed
	}
	n, err := v.socket.Conn.Read(p[:min(len(p), anonymousReadBytes)])
	v.owedBytes = n + readCostBytes
	if v.owesHandshake && n > 0 {
		v.owesHandshake = false
		if !v.awaitHandshake() || v.dismissed() {
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (v *visit) currentGroup() *group {
	v.all.mu.Lock()
	defer v.all.mu.Unlock()
	return v.group
}

// awaitBytes waits for what is owed of the shared allowance, or for the end of the visit.
func (v *visit) awaitBytes() {
	v.inTurn(v.currentGroup().reading, func() bool { return v.all.bytes.WaitN(v.ctx, v.owedBytes) == nil })
}

// awaitHandshake reports whether the handshake may begin. A peer that has gone could not end it, and takes nothing from others.
func (v *visit) awaitHandshake() bool {
	return v.inTurn(v.currentGroup().handshaking, func() bool { return !v.socket.hungUp() && v.all.handshakes.Wait(v.ctx) == nil })
}

// inTurn runs a wait in the group's place, or reports false if the visit ends first.
func (v *visit) inTurn(place chan struct{}, wait func() bool) bool {
	select {
	case place <- struct{}{}:
		defer func() { <-place }()
		return wait()
	case <-v.ctx.Done():
		return false
	}
}
