package token

import (
	"encoding/binary"
	"slices"
	"sort"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// RecentTerms is how many of the newest terms a list keeps apart, among those from before format.Level5.
	RecentTerms = 64
	// maxTermsAhead is more elections than a running node can have missed.
	maxTermsAhead = 1 << 16
	// A drawn Number is Raft's modulo raftNumbers, and above that one of so many draws.
	raftNumbers, draws = 1 << 18, 1 << 14
	// maxDrawnAhead is maxTermsAhead for those. It lets as few names of other epochs pass for this one's.
	maxDrawnAhead = maxTermsAhead / draws
)

// Term is a stretch of the log that one leader wrote. Only tokens and cursors name it.
//
// A leader may leave records that are never committed, and the next gives their revisions to other writes. If a copy
// of the disks from between the two is put back, the first records are committed after all, and in the same Epoch.
// The term tells their tokens from those of the writes that were lost.
type Term struct {
	First tuple.Revision
	Epoch EpochID
	// Number is Raft's, which no two leaders of one epoch share. It is zero where the epoch begins, and so in every
	// token from before format.Level4. From format.Level5 on it comes from Draw, and a leader may have several terms.
	Number uint32
	// Merged makes the term stand for all the earlier ones of its epoch too.
	Merged bool
	// Lasting is set from format.Level5 on. Neither such a term nor any later one is ever merged.
	Lasting bool `cbor:"-"`
}

func (t Term) isLasting() bool { return t.Lasting }

// Draw returns a Number for the next term, which differs from this one's. Voters that are put back with their memory use
// Raft's numbers again, so those alone would name their terms as the forgotten ones were named.
func (t Term) Draw(raft uint64, random uint32) uint32 {
	return (t.Number/raftNumbers+1+random%(draws-1))*raftNumbers + uint32(raft%raftNumbers)
}

// id is what the term's tokens bear.
func (t Term) id() EpochID { return t.Epoch ^ EpochID(t.Number) }

// numberOf is the inverse of id. For an id of another epoch it is random, and so almost surely huge.
func (t Term) numberOf(id EpochID) uint32 { return uint32(id ^ t.Epoch) }

func (t Term) issued(id EpochID) bool {
	if t.Merged {
		return t.numberOf(id) <= t.Number
	}
	return id == t.id()
}

// Terms lists a log's terms in order. The zero Term, with which every log begins, is left out. A list is never modified.
//
// Of those before the first Lasting one, all but the RecentTerms are merged, into one for each epoch. That keeps their
// tokens valid, and admits no token of a write that was lost: a leader writes nothing until all that it inherited is
// committed, so whoever replaced a record that a copy holds had a higher Number than any in the copy, and the copy goes
// on in a new epoch. But it admits the token that the copy gives for that record, which only the term's end tells apart.
type Terms []Term

// Then returns the list with later terms, which replace whatever it says from the first of them on.
func (ts Terms) Then(later ...Term) Terms {
	if len(later) == 0 {
		return ts
	}
	kept := sort.Search(len(ts), func(i int) bool { return ts[i].First >= later[0].First })
	all := slices.Concat(ts[:kept], later)
	if lasting := slices.IndexFunc(all, Term.isLasting); lasting >= 0 {
		return append(all[:lasting].abridged(), all[lasting:]...)
	}
	return all.abridged()
}

// abridged returns a new list, with all but the RecentTerms merged.
func (ts Terms) abridged() Terms {
	old := max(len(ts)-RecentTerms, 0)
	return append(ts[:old].merged(), ts[old:]...)
}

// merged returns one term for each epoch.
func (ts Terms) merged() (merged Terms) {
	for _, t := range ts {
		if n := len(merged); n > 0 && merged[n-1].Epoch == t.Epoch {
			merged[n-1].Number, merged[n-1].Merged = t.Number, true
		} else {
			merged = append(merged, t)
		}
	}
	return merged
}

// Last returns the newest term.
func (ts Terms) Last() Term {
	if len(ts) == 0 {
		return Term{}
	}
	return ts[len(ts)-1]
}

// Through returns the terms that had begun by a revision.
func (ts Terms) Through(revision tuple.Revision) Terms {
	if revision >= ts.Last().First {
		return ts
	}
	return ts[:sort.Search(len(ts), func(i int) bool { return ts[i].First > revision })]
}

// Since returns what Then needs to bring up to date an earlier list, whose last term began at a revision.
func (ts Terms) Since(revision tuple.Revision) Terms {
	known := len(ts.Through(revision))
	if known == len(ts) {
		return nil
	}
	return ts[max(known-1, 0):] // Later terms may have been merged into the last that is known.
}

// Stamp returns what the token of a revision says, supposing that no further term begins before it.
func (ts Terms) Stamp(revision tuple.Revision) Stamp {
	return Stamp{Revision: revision, Epoch: ts.Through(revision).Last().id()}
}

// Has reports whether a token is of this history, supposing that no further term begins before its revision.
func (ts Terms) Has(at Stamp) bool { return ts.Through(at.Revision).Last().issued(at.Epoch) }

// Expects reports whether a token is of this history, or probably will be once the list has the next few terms.
func (ts Terms) Expects(at Stamp) bool {
	last := ts.Last()
	if at.Revision < last.First {
		return ts.Has(at)
	}
	ahead := last.numberOf(at.Epoch) - last.Number
	return ahead < maxTermsAhead || (ahead-1)%raftNumbers < maxDrawnAhead
}

// Names returns up to so many of the names that Issuer has given for a cluster's tokens, joined and newest first.
func (ts Terms) Names(name [8]byte, most int) (names []byte) {
	ts = ts.abridged() // So that there is room for those of the epochs.
	for _, t := range slices.Backward(ts[max(len(ts)-most, 0):]) {
		if t.Merged {
			t.Number = 0 // That is the name which earlier releases gave.
		}
		names = binary.BigEndian.AppendUint64(names, binary.BigEndian.Uint64(name[:])^uint64(t.id())<<32)
	}
	return names
}
