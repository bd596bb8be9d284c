package life

import (
	"fmt"
	"slices"

	"quillhouse.example/pemba/internal/model/token"
)

// histories is the part of a world in which more disks may be put back than the log can make up for. Entries may then be
// lost, and the promise is that no token names two records. Once the operator has declared the rollback, the usual
// promises hold again, and no disk of the discarded history may stop a voter.
type histories struct {
	// epochs has each leader open its term with an empty entry, and only then append its first batch, as voters do.
	epochs bool
	// undeclared is set from when a majority of disks are old until the declaration.
	undeclared bool
	// mayStop is set if entries count again with no declaration, without which a stray may stop the others.
	mayStop   bool
	elections int
	// issued holds each record that any voter has applied. It is replaced, never changed.
	issued []record
	// discarded holds the hosts as they were before all were put back.
	discarded []*host
}

// record is what a token says of a batch, and the election that really made it.
type record struct {
	token.Stamp
	term     uint64
	election int
}

// history gives each batch one revision.
func (d *disk) history() (h History) {
	for _, e := range d.log[:d.commit] {
		if !e.isBatch() {
			continue
		}
		h.Cluster = Cluster{1}
		h.Last.Revision++
		if e.beginsEpoch {
			h.Last.Epoch = token.EpochID(e.election)
			h.Epochs = h.Epochs.Then(token.Epoch{First: h.Last.Revision, ID: h.Last.Epoch})
		}
	}
	return h
}

func (e entry) isBatch() bool { return e.membership == nil && !e.empty }

// opened reports whether a leader has appended its first batch.
func (h *host) opened() bool { return !h.log[len(h.log)-1].empty }

func (w *world) open(m move) bool {
	if h := w.hosts[m.who]; !h.inOffice() || h.opened() {
		return false
	}
	w.hear(m.who, m.others)
	w.extend(m.who, entry{beginsEpoch: w.hosts[m.who].machine.OwesEpoch()})
	return w.hosts[m.who].leads
}

// issue is told of each batch as a host applies it.
func (w *world) issue(h *host, e entry) {
	r := record{h.history().Last, e.term, e.election}
	switch i := slices.IndexFunc(w.issued, func(other record) bool { return other.Stamp == r.Stamp && other.term == r.term }); {
	case i < 0:
		w.issued = append(slices.Clip(w.issued), r)
	case w.issued[i] != r:
		w.broken = fmt.Sprintf("%s gives a second record the token of revision %d", h.Addr, r.Revision)
	}
}

// lose notes that a committed entry is lost.
func (w *world) lose(format string, args ...any) {
	if !w.undeclared {
		w.broken = fmt.Sprintf(format, args...)
	}
}

// revert puts every disk back to when the log was founded.
func (w *world) revert() {
	w.discarded, w.owned = slices.Clone(w.hosts), [maxHosts]bool{}
	for i := range w.hosts {
		w.forget(i, move{entries: 2, commit: 2})
	}
}

// declare has a leader take the operator's word, in both rounds.
func (w *world) declare(i int) bool {
	if !w.declareRound(i, Rollback{}) || !w.declareRound(i, Rollback{NotedByAll: w.hosts[i].note.Rollback}) {
		return false
	}
	w.undeclared, w.committed = false, w.hosts[i].log[:w.hosts[i].commit]
	return true
}

// goOnUndeclared holds the log to what its leader has committed since all were put back.
func (w *world) goOnUndeclared() {
	leader := w.hosts[w.hostsWhere(func(h *host) bool { return h.leads }).first()]
	w.undeclared, w.mayStop, w.committed = false, true, leader.log[:leader.commit]
}

// declareRound has a leader take a round and tell every other voter. It reports whether all have noted it.
func (w *world) declareRound(i int, round Rollback) bool {
	if !w.hosts[i].leads || w.step(i, w.hosts[i].view(), round) != nil {
		return false
	}
	for j := range w.hosts {
		w.hear(j, 1<<i)
	}
	return w.hostsWhere(func(h *host) bool { return h.note.Declaration != w.hosts[i].note.Declaration }) == 0
}

// stray starts a new host with the disk that a voter had before it was put back.
func (w *world) stray(i int) {
	h := *w.discarded[i]
	h.Addr, h.strayed = hostSet(1<<len(w.hosts)).String(), true
	h.note.Binding.Addr, h.lockset = h.Addr, locksetOf(len(w.hosts)) // At worst, the disk is where it belongs.
	h.note.Locksets = slices.DeleteFunc(slices.Clone(h.note.Locksets), func(s lastLockset) bool { return s.Voter == h.ID() })
	w.hosts = append(w.hosts, &h)
	w.start(len(w.hosts)-1, w.listFor(&h))
}

// noteStop is told of each host that stops.
func (w *world) noteStop(h *host) {
	if w.discarded != nil && !w.undeclared && !w.mayStop && !h.strayed {
		w.broken = fmt.Sprintf("%s stops after the rollback was declared", h.Addr)
	}
}
