//go:build !race

// A Machine has no goroutines, so the race detector would only make the search ten times slower.

package life

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// maxMoves is far more than any budget allows. A search that has no end would take all of the machine's memory.
const maxMoves = 2000

// maxOutbids ends the paths on which two processes outbid each other for a name. Every move lets all timeouts pass, so
// they could go on for ever. Real ones hear each other, and one of them stops or defers.
const maxOutbids = 3

// explorer visits every world that can follow from one, depth first, until a promise is broken.
type explorer struct {
	seed maphash.Seed
	seen [256]struct {
		sync.Mutex
		hashes map[uint64]struct{}
	}
	// states counts the worlds, and cut those of them that are past maxOutbids.
	states, cut atomic.Int64
	spare       chan struct{}
	workers     sync.WaitGroup
	failure     atomic.Pointer[[]move]
}

// explore returns the numbers of worlds that it visited and that it did not go on from, and a short script that breaks a promise, if there is one.
func explore(first *world) (states, cut int64, counterexample string) {
	e := &explorer{seed: maphash.MakeSeed(), spare: make(chan struct{}, runtime.GOMAXPROCS(0))}
	for i := range e.seen {
		e.seen[i].hashes = map[uint64]struct{}{}
	}
	e.visit(first, nil)
	e.workers.Wait()
	if path := e.failure.Load(); path != nil {
		counterexample = shrink(first, *path)
	}
	return e.states.Load(), e.cut.Load(), counterexample
}

func (e *explorer) visit(w *world, path []move) {
	for i, h := range w.hosts {
		if w.owned[i] {
			h.machine.check()
		}
	}
	if len(path) > maxMoves {
		panic(fmt.Sprint("the search has no end, as when two processes that both lack witnesses outbid each other for a name: ", path[:40]))
	}
	if w.decided() {
		return
	}
	if w.outbids > maxOutbids {
		e.cut.Add(1)
		return
	}
	for _, m := range w.moves() {
		next := w.clone()
		if e.failure.Load() != nil || !next.play(m) {
			continue
		}
		if next.broken != "" {
			e.failure.Store(new(append(slices.Clip(path), m)))
		} else if e.isNew(next) {
			e.descend(next, append(slices.Clip(path), m))
		}
	}
}

// decided reports whether no promise can be broken any more: at most one host can still commit, and it has the whole log.
func (w *world) decided() bool {
	leaders := w.hostsWhere(func(h *host) bool {
		backers := int(w.left.Losses + w.left.Twins + w.left.Rewinds)
		for i, other := range w.hosts {
			backers += bit(other.term <= h.term || h.match[i] > h.commit)
		}
		return h.leads && backers >= w.leastQuorum(h)
	})
	for i := range leaders.each {
		if commonPrefix(w.hosts[i].log, w.committed) < len(w.committed) {
			return false
		}
	}
	return !w.epochs && !w.replays && w.left.Elections == 0 && leaders.size() < 2
}

func (e *explorer) descend(w *world, path []move) {
	select {
	case e.spare <- struct{}{}:
		e.workers.Go(func() {
			e.visit(w, path)
			<-e.spare
		})
	default:
		e.visit(w, path)
	}
}

// isNew keeps 64 bits of each world. Among 100 million, the chance that any two collide is 1 in 3,700.
func (e *explorer) isNew(w *world) bool {
	hash := maphash.Bytes(e.seed, fingerprintOf(w))
	shard := &e.seen[byte(hash)]
	shard.Lock()
	defer shard.Unlock()
	if _, seen := shard.hashes[hash]; seen {
		return false
	}
	shard.hashes[hash] = struct{}{}
	e.states.Add(1)
	return true
}

// shrink drops each move that a broken promise does not need.
func shrink(first *world, path []move) string {
	outcome := func(path []move) string {
		w := first.clone()
		for _, m := range path {
			if m.who >= len(w.hosts) || m.others >= 1<<len(w.hosts) || w.broken != "" || !w.play(m) {
				return ""
			}
		}
		return w.broken
	}
	for i := len(path) - 1; i >= 0; i-- {
		if shorter := slices.Delete(slices.Clone(path), i, i+1); outcome(shorter) != "" {
			path, i = shorter, len(shorter)
		}
	}
	var lines []string
	for _, m := range path {
		lines = append(lines, m.String())
	}
	return strings.Join(append(lines, outcome(path)), "\n")
}

// fingerprint holds all that a world's future depends on. It has no times, since a move lets every timeout pass.
// The voters are renamed in the order of their states, so that most worlds which differ only in names are visited once.
type fingerprint struct {
	*world
	bytes []byte
	// order lists the hosts as they are renamed, and rank is its inverse.
	order []int
	rank  [maxHosts]int
}

func fingerprintOf(w *world) []byte {
	f := fingerprint{world: w, bytes: make([]byte, 0, 1024), order: make([]int, len(w.hosts))}
	var keys [maxHosts]int
	for i, h := range w.hosts {
		f.order[i] = i
		m, first := &h.machine, w.hosts[0]
		for _, n := range []int{
			bit(i == 0), h.starts, len(h.log), h.commit, int(h.term), len(m.phase), bit(m.note.Lossy), bit(h.leads), int(m.membership.Index), int(m.floor.Index),
			bit(lastMembership(first.log).Votes(m.id)), bit(first.leads && first.match[i] > first.commit), bit(m.warm),
		} {
			keys[i] = keys[i]<<4 + n
		}
		keys[i] <<= 8
		for _, c := range h.note.Claims {
			keys[i] += int(c.Generation + c.Used)
		}
	}
	slices.SortStableFunc(f.order, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	for rank, i := range f.order {
		f.rank[i] = rank
	}
	b := w.left
	f.add(int(b.Writes), int(b.Elections), int(b.Changes), int(b.LostAcks), int(b.Overrides), int(b.Restarts), int(b.Losses), int(b.Twins), int(b.Demotions))
	f.add(int(b.Lapses), int(b.Rewinds), int(b.Resumes), int(b.Snapshots), int(b.Strays), bit(w.undeclared), w.outbids)
	if w.epochs {
		f.add(len(w.issued))
		for _, r := range w.issued {
			f.add(int(r.Revision), int(r.Epoch), int(r.term), r.election)
		}
	}
	f.addLog(w.committed)
	for _, i := range f.order {
		f.addHost(w.hosts[i])
	}
	return f.bytes
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

func (f *fingerprint) add(small ...int) {
	for _, n := range small {
		f.bytes = append(f.bytes, byte(n))
	}
}

func (f *fingerprint) addRun(run uint64) {
	f.bytes = binary.LittleEndian.AppendUint32(f.bytes, uint32(run))
}

func (f *fingerprint) addLog(log []entry) {
	f.add(len(log))
	for _, e := range log[min(len(log), 2):] { // The first two are the same everywhere.
		f.add(int(e.term), f.rank[e.author], bit(e.membership != nil), bit(e.empty), bit(e.beginsEpoch), e.election*bit(f.epochs))
		for _, i := range f.order {
			if e.membership != nil {
				s, isMember := e.membership.Find(f.hosts[i].machine.id)
				f.add(bit(isMember), bit(s.Learner), bit(s.Demoted), bit(s.Addr == f.hosts[i].Addr), bit(s.Replaces != ""), bit(e.membership.Replacing(s.ID())))
			}
		}
	}
}

// hasTwin reports whether a host's name has a second host, or may get one. Otherwise its lockset decides nothing.
func (f *fingerprint) hasTwin(h *host) bool {
	return f.reboots || f.left.Twins+f.left.Strays > 0 || f.hostsWhere(func(other *host) bool { return other.Name == h.Name }).size() > 1
}

func (f *fingerprint) addListing(r Membership, h *host) {
	s, isListed := r.Find(h.machine.id)
	f.add(bit(isListed), bit(s.Addr == h.Addr))
}

func (f *fingerprint) addHost(h *host) {
	m := &h.machine
	f.addLog(h.log)
	f.add(f.rank[h.Name[0]-'a'], h.commit, int(h.term), h.starts, bit(h.forgot), bit(h.leads), bit(m.displaced()))
	f.add(int(m.phase[0]), len(m.phase), bit(m.note.Lossy), bit(m.warm), int(m.membership.Index), bit(h.strayed), int(m.note.Rollback.Revision))
	f.add(bit(m.lapsed), bit(f.snapshot != nil && f.hosts[f.snapshotOf] == h), int(m.note.Unanimous), bit(h.superseded), bit(m.note.Whole && (f.left.Resumes > 0 || f.staleWatermarks || !m.Sound())), bit(h.watermarked != nil))
	if old := h.watermarked; old != nil {
		f.addLog(old.log)
		f.add(old.commit, int(old.term), bit(old.note.Whole), bit(old.note.Lossy))
		for _, i := range f.order {
			c := old.note.Claims.Of(f.hosts[i].machine.id)
			f.add(int(c.Disk), int(c.Generation), int(c.Used))
			f.addRun(c.Run)
		}
	}
	if m.phase.InRaft() {
		f.add(int(m.surveyed)*bit(!m.warm), int(m.floor.Term)*bit(!m.Sound()), int(m.floor.Index)*bit(!m.Sound()))
	}
	for _, i := range f.order {
		other := f.hosts[i]
		for _, claims := range []Claims{m.note.Claims, m.note.Hearsay.of(Cluster{1})} {
			c := claims.Of(other.machine.id)
			f.add(int(c.Disk), int(c.Generation), int(c.Used))
			f.addRun(c.Run)
		}
		noted, matters := m.note.Locksets.of(other.machine.id), f.hasTwin(other)
		f.add(bit(noted.Contested), bit(m.hasPledged()), bit(m.hasPledged() && m.note.Pledge.Other == other.lockset), bit(noted.Lockset != Lockset{} && matters), bit(noted.Lockset == other.lockset && matters))
		p := m.peer(other.machine.id)
		f.add(bit(p != nil), bit(m.lists(other.Name)), bit(m.listing(other.Name).Addr == other.Addr), max(h.match[i], h.commit)*bit(h.leads))
		f.addListing(m.expected, other)
		if f.left.Lapses+f.left.Rewinds > 0 {
			f.addListing(m.amended, other)
		}
		if p == nil {
			continue
		}
		f.add(bit(m.bothStrangers(p)), bit(m.strange(p.id, p.lockset)))
		answerMatters := f.gossip != instant || !m.membership.Votes(p.id)
		f.add(bit(p.Addr == other.Addr), bit(p.said != nil && !m.warm && answerMatters), int(p.missed.Revision))
		if f.gossip == instant {
			continue
		}
		var past, current uint64
		for _, run := range p.pastRuns {
			past += run
		}
		if at := slices.IndexFunc(m.runs, func(i Incarnation) bool { return i.Voter == p.id }); at >= 0 {
			current = m.runs[at].Run
		}
		f.addRun(past)
		f.addRun(current)
	}
}
