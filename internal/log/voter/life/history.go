package life

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/token"
)

// Cluster is a cluster's name. It is zero if the voter does not know one yet.
type Cluster = [8]byte

var noCluster Cluster

// History names the records that a voter has applied. Of another voter's, only some fields may be known.
type History struct {
	Cluster Cluster
	Epochs  token.Epochs
	Last    token.Stamp
}

// differ reports whether two names are known to be those of different clusters.
func differ(a, b Cluster) bool { return a != b && a != noCluster && b != noCluster }

// ErrDiverged is why a voter stops if the log has another history than its disk.
func ErrDiverged(name string) error {
	return fmt.Errorf("voter %s has committed records that the log does not have: keep its disk if you need those, and start it with an empty one", name)
}

// named reports whether this voter knows its cluster's name.
func (m *Machine) named() bool { return m.view.History.Cluster != noCluster }

// Foreign reports whether a cluster is known not to be this voter's.
func (m *Machine) Foreign(cluster Cluster) bool { return differ(m.view.History.Cluster, cluster) }

// lacks reports whether another voter's last record is known not to be in this history. Only the longer of two can tell.
func (h History) lacks(last token.Stamp) bool {
	return last.Revision <= h.Last.Revision && !h.Epochs.Has(last)
}

// lacks is History.lacks, for a witness that has told its epochs.
func (t *Testimony) lacks(last token.Stamp) bool {
	told := History{Epochs: token.Epochs(t.Epochs), Last: t.Applied}
	return told.lacks(last) && !told.lacks(t.Applied)
}

// ofOneHistory leaves out one of every two witnesses whose histories have parted, which an old or empty disk cannot tell by
// its own. One of the two has a disk that was discarded, and says nothing of what its voter has acknowledged since.
//
// Any choice is as safe as if the others were out of reach. It prefers the history of most, then one that runs, then the newest.
func ofOneHistory(witnesses []*peer) []*peer {
	opponents := func(p *peer) (found []*peer) {
		for _, other := range witnesses {
			if p.said.lacks(other.said.Applied) || other.said.lacks(p.said.Applied) {
				found = append(found, other)
			}
		}
		return found
	}
	return slices.DeleteFunc(slices.Clone(witnesses), func(p *peer) bool {
		against := opponents(p)
		return slices.ContainsFunc(against, func(other *peer) bool {
			weaker := cmp.Or(cmp.Compare(len(against), len(opponents(other))), cmp.Compare(other.said.Standing, p.said.Standing))
			return weaker > 0 || (weaker == 0 && !other.said.Last.Before(p.said.Last))
		})
	})
}

// abandoned reports whether a membership that this voter has not applied is of a history which most of its own voters have
// left, as when all were put back from a copy. With fewer gone, that history may still run, and must be heard of.
func (m *Machine) abandoned(r Membership) bool {
	if r.Index <= m.view.Members.Index {
		return false
	}
	theirs, gone := History{Epochs: token.Epochs(r.Epochs), Last: token.Stamp{Revision: math.MaxUint64}}, 0
	hasLeft := func(cluster Cluster, applied token.Stamp, last recovery.Position) bool {
		// Before format.Level3 there are no epochs. But no later term of the same history has an entry before this one.
		overwritten := r.Term != 0 && last.Term > r.Term && last.Index <= r.Index && !differ(cluster, r.Cluster)
		return overwritten || theirs.lacks(applied)
	}
	if r.Votes(m.id) && hasLeft(m.view.History.Cluster, m.view.History.Last, m.view.Last) {
		gone++
	}
	for _, p := range m.peers {
		if r.Votes(p.id) && p.said != nil && hasLeft(p.said.cluster, p.said.Applied, p.said.Last) {
			gone++
		}
	}
	return gone >= r.Quorum()
}

// checkHistory stops this voter if a majority has another history. Terms may not show that, since both may have used one.
func (m *Machine) checkHistory() {
	if m.countWitnesses(func(t *Testimony) bool { return t.Diverged }) >= m.membership.Quorum() {
		m.stop("%w", ErrDiverged(m.config.Self.Name))
	}
}

func (e Applied) happen(m *Machine) {
	sitting := m.view.Leader != 0 && e.Term == m.view.Term
	m.warm = m.warm || sitting
	if m.warm && m.note.Binding.OwesFork {
		m.note.Binding.OwesFork, m.noteChanged = false, true
	}
	marksLoss := m.loss != nil && e.Break && e.Term > m.loss.term
	if sitting || marksLoss {
		m.loss = nil
	}
}

// OwesEpoch is asked before a leader's first batch. Recovery makes up for any minority of old disks, and a voter that
// has followed a leader since it started has none. So the log is whole if most voters are known to have. Half
// are too few: they may be the half that was cut off while one of them was replaced.
func (m *Machine) OwesEpoch() bool {
	warm := m.countWitnesses(func(t *Testimony) bool { return !t.Cold })
	if m.warm {
		warm++
	}
	return m.loss != nil || warm < m.membership.Quorum()
}

// Forks reports whether an epoch that is owed begins on the operator's word, after a move, from copies or after a loss.
// Clients do not follow such a history until it is promoted. The leader may not have had the word itself.
func (m *Machine) Forks() bool {
	return m.loss != nil || m.toldToFork() || m.countWitnesses(func(t *Testimony) bool { return t.ToldToFork }) > 0
}

// toldToFork reports whether this voter has accepted copies or a move, and has followed no leader since it started.
func (m *Machine) toldToFork() bool { return !m.warm && (m.copyAccepted || m.note.Binding.OwesFork) }

// Origin is the History of a message's sender, as it is sent.
type Origin struct {
	Cluster Cluster
	Epochs  []byte      `cbor:",omitempty"`
	Applied token.Stamp `cbor:",omitzero"`
}

// Origin returns the history as it is sent.
func (h History) Origin() Origin { return Origin{h.Cluster, []byte(h.Epochs), h.Last} }

func (o Origin) history() History { return History{o.Cluster, token.Epochs(o.Epochs), o.Applied} }
