package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

// acks answers which revision one generator had been told of by a given time.
type acks struct {
	start tuple.Revision
	// newest[i] is the highest revision acknowledged by times[i].
	times  []time.Duration
	newest []tuple.Revision
	// sent holds when each write was sent, for a record without revisions.
	sent map[tuple.Revision]time.Duration
}

func newAcks(r *history.Record) *acks {
	a := &acks{start: r.Start.Revision, sent: map[tuple.Revision]time.Duration{}}
	byDone := slices.SortedFunc(slices.Values(r.Writes), func(x, y history.Write) int { return cmp.Compare(x.Done, y.Done) })
	newest := a.start
	for _, w := range byDone {
		newest = max(newest, w.Revision)
		a.times, a.newest = append(a.times, w.Done), append(a.newest, newest)
		if r.Opaque && w.Revision != 0 {
			a.sent[w.Revision] = w.Sent
		}
	}
	return a
}

func (a *acks) before(t time.Duration) tuple.Revision {
	if t < 0 {
		return 0
	}
	if i := sort.Search(len(a.times), func(i int) bool { return a.times[i] >= t }); i > 0 {
		return a.newest[i-1]
	}
	return a.start
}

// sequence is a run's writes.
type sequence struct {
	// placed is in the order applied, and lost holds those that may have been applied at any time.
	placed, lost []history.Write
	// seen holds the updates of those that were read from the log, and have no edit.
	seen map[tuple.Revision][]workload.Update
	// bySent is set if revisions say nothing of the order.
	bySent bool
}

// overlay returns the state under the first n of the placed writes, and the lost ones.
func (s *sequence) overlay(world *workload.World, state *history.State, n int) *overlay {
	writes := slices.Concat(s.placed[:n], s.lost)
	if s.bySent {
		slices.SortFunc(writes, func(x, y history.Write) int { return cmp.Or(cmp.Compare(x.Sent, y.Sent), byRevision(x, y)) })
	}
	return newOverlay(world, state, len(writes), func(i int) ([]workload.Update, stamp) {
		w := writes[i]
		updates, watched := s.seen[w.Revision]
		if !watched {
			updates = world.Write(w.Edit).Updates
		}
		return updates, stamp{w.Revision, w.Sent, w.Done}
	})
}

// placeWrites checks the order of every record's writes, and returns it.
func (v *verifier) placeWrites() sequence {
	var order, lost []history.Write
	// doubtful counts the unacknowledged writes of each set of updates.
	doubtful := map[string]int{}
	for i, r := range v.records {
		for _, w := range r.Writes {
			v.result.Writes++
			if w.Revision == 0 {
				v.result.Unacknowledged++
				doubtful[signature(v.world.Write(w.Edit).Updates)]++
				if !r.Watched {
					w.Revision, w.Done = unplaced, never
					lost = append(lost, w)
				}
				continue
			}
			if known := v.acks[i].before(w.Sent); w.Revision <= known {
				v.fail(BadWrite, "a write got revision %d, although %d was acknowledged before it was sent", w.Revision, known)
			}
			order = append(order, w)
		}
	}
	slices.SortFunc(order, byRevision)
	for i := 1; i < len(order); i++ {
		if order[i].Revision == order[i-1].Revision {
			v.fail(BadWrite, "two writes were acknowledged with revision %d", order[i].Revision)
		}
	}
	seen := v.placeSeen(order, doubtful)
	v.placeUnclaimed(order, doubtful, seen)

	for revision := range seen {
		order = append(order, history.Write{Revision: revision})
	}
	slices.SortFunc(order, byRevision)
	return sequence{order, lost, seen, v.opaque}
}

func byRevision(x, y history.Write) int { return cmp.Compare(x.Revision, y.Revision) }

// placeSeen returns the changes that were applied without an acknowledgement, given the acknowledged writes
// by revision. Each must be the whole of an unacknowledged write that no other change accounts for.
func (v *verifier) placeSeen(placed []history.Write, doubtful map[string]int) map[tuple.Revision][]workload.Update {
	seen := map[tuple.Revision][]workload.Update{}
	for _, r := range v.records {
		for _, c := range r.Seen {
			_, acknowledged := slices.BinarySearchFunc(placed, history.Write{Revision: c.Revision}, byRevision)
			if acknowledged || seen[c.Revision] != nil || len(c.Updates) == 0 {
				continue
			}
			seen[c.Revision] = c.Updates
			v.result.Placed++
			s := signature(c.Updates)
			if doubtful[s]--; doubtful[s] < 0 {
				v.fail(BadWrite, "revision %d, which changes %s, is part of a write or a repeat of one", c.Revision, v.world.Spell(c.Updates[0].Tuple))
			}
		}
	}
	return seen
}

// placeUnclaimed adds to seen the changes that no record explains. They are another run's, perhaps held up in the
// network. A few of those may equal writes of this run, but if all do there is no other run, and they are repeats.
func (v *verifier) placeUnclaimed(placed []history.Write, doubtful map[string]int, seen map[tuple.Revision][]workload.Update) {
	foreign := map[string]history.Change{}
	for _, r := range v.records {
		for _, c := range r.Unclaimed {
			if seen[c.Revision] != nil {
				continue
			}
			seen[c.Revision] = c.Updates
			if s := signature(c.Updates); doubtful[s] > 0 {
				doubtful[s]--
				v.result.Placed++
			} else {
				foreign[s] = c
				v.result.Adopted++
			}
		}
	}
	var repeats []history.Change
	for i := 0; i < len(placed) && len(foreign) > 0; i++ {
		s := signature(v.world.Write(placed[i].Edit).Updates)
		if c, equal := foreign[s]; equal {
			repeats = append(repeats, c)
			delete(foreign, s)
		}
	}
	for i := 0; i < len(repeats) && len(foreign) == 0; i++ {
		v.fail(BadWrite, "revision %d, which changes %s, repeats an acknowledged write", repeats[i].Revision, v.world.Spell(repeats[i].Updates[0].Tuple))
	}
}

func signature(updates []workload.Update) string {
	parts := make([]string, len(updates))
	for i, u := range updates {
		parts[i] = fmt.Sprint(u)
	}
	slices.Sort(parts)
	return fmt.Sprint(parts)
}

// checkReads compares the tuples read back with what the writes should have left.
func (v *verifier) checkReads(r *history.Record) {
	for _, read := range r.Reads {
		f := v.overlay.fate(read.Tuple, v.end(r))
		if f.unsure {
			continue
		}
		v.result.Reads++
		if f.present != read.Present {
			v.fail(LostWrite, "at the end of the run, %s: present is %t, and the acknowledged writes make it %t", v.world.Spell(read.Tuple), read.Present, f.present)
		}
	}
}

func (v *verifier) end(r *history.Record) moment {
	return moment{revision: r.End.Revision, opaque: r.Opaque, from: never, until: never}
}
