package proxy

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/client/router"
	"quillhouse.example/pemba/internal/model/fault"
)

const (
	// maxKeys bounds the connections that a proxy has to each node.
	maxKeys = 64
	// idleSweeps is how many sweeps a key is kept for after its last call.
	idleSweeps = int32(time.Hour / tendInterval)
)

// keys holds a router for each authorization header that is in use. Only the nodes know which are valid.
type keys struct {
	group   *router.Group
	closing sync.WaitGroup
	// byHeader is immutable, so that a call finds its key with no lock.
	byHeader atomic.Pointer[map[string]*key]
	changing sync.Mutex
}

type key struct {
	*router.Router
	// calls counts those that are using the key. It is far below zero once the key is dropped.
	calls atomic.Int32
	// idle counts the sweeps since the last call.
	idle atomic.Int32
}

const dropped = -1 << 30

func newKeys(group *router.Group) *keys {
	k := &keys{group: group}
	k.byHeader.Store(&map[string]*key{})
	return k
}

// acquire returns a header's key, which is kept until it is released.
func (ks *keys) acquire(header string) (*key, error) {
	if k := ks.find(header); k != nil {
		return k, nil
	}
	if !isPrintable(header) {
		return nil, fault.New(codes.Unauthenticated, "", "through the proxy, a key must be printable ASCII")
	}
	ks.changing.Lock()
	defer ks.changing.Unlock()
	if k := ks.find(header); k != nil {
		return k, nil
	}
	next := maps.Clone(*ks.byHeader.Load())
	if len(next) >= maxKeys && !ks.makeRoom(next) {
		return nil, fault.Unavailable("the proxy has calls in progress under %d other keys, which is its limit", maxKeys)
	}
	k := &key{Router: ks.group.Open(header)}
	k.calls.Store(1)
	next[header] = k
	ks.byHeader.Store(&next)
	return k, nil
}

func (ks *keys) find(header string) *key {
	k := (*ks.byHeader.Load())[header]
	if k == nil || k.calls.Add(1) < 0 {
		return nil
	}
	if k.idle.Load() != 0 {
		k.idle.Store(0)
	}
	return k
}

func (k *key) release() { k.calls.Add(-1) }

// drop closes a key unless a call is using it, and reports whether it did.
func (ks *keys) drop(k *key) bool {
	unused := k.calls.CompareAndSwap(0, dropped)
	if unused {
		ks.closing.Go(k.Close)
	}
	return unused
}

// makeRoom drops a key that the nodes refuse, or else the one that has been idle for longest.
func (ks *keys) makeRoom(byHeader map[string]*key) bool {
	chosen, most := "", int32(-1)
	for header, k := range byHeader {
		idle := k.idle.Load()
		if k.Refusal() != nil {
			idle = idleSweeps
		}
		if idle > most && k.calls.Load() == 0 {
			chosen, most = header, idle
		}
	}
	if most < 0 || !ks.drop(byHeader[chosen]) {
		return false
	}
	delete(byHeader, chosen)
	return true
}

// sweep drops the keys that are idle. It drops refused ones too, so that the next call asks the nodes again.
// The last key stays however idle it is. Its greetings keep the proxy's newest token recent, which is what tells an old copy from the cluster.
func (ks *keys) sweep() {
	ks.changing.Lock()
	defer ks.changing.Unlock()
	next := maps.Clone(*ks.byHeader.Load())
	for header, k := range next {
		unwanted := (k.idle.Add(1) >= idleSweeps && len(next) > 1) || k.Refusal() != nil
		if unwanted && ks.drop(k) {
			delete(next, header)
		}
	}
	ks.byHeader.Store(&next)
}

func (ks *keys) count() int { return len(*ks.byHeader.Load()) }

// close is for when no more calls can begin.
func (ks *keys) close() {
	for _, k := range *ks.byHeader.Load() {
		k.Close()
	}
	ks.closing.Wait()
}
