package token

import (
	"encoding/binary"
	"sort"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// EpochID tells apart the records that have borne one revision. It is random, and zero until a log's first cold start.
type EpochID uint32

// Epoch is a stretch of the log that begins at a cold start.
//
// Voters that all start again cannot tell whether their disks are old copies, and so whether the next revisions have
// been given out before. They begin an epoch, and a token names its epoch as well as its revision.
type Epoch struct {
	First tuple.Revision
	ID    EpochID
}

// EpochBytes is the size of an encoded Epoch.
const EpochBytes = 12

// Epochs lists a log's epochs in order, encoded. The one with which the log began is left out.
// An entry with the same First as the next has no revisions. It marks the next as a fork, and holds the count given to
// ThenFork in place of an ID.
type Epochs string

// Then returns the list with one more.
func (e Epochs) Then(next Epoch) Epochs {
	return e + Epochs(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(next.First)), uint32(next.ID)))
}

// ThenFork is Then for a fork, which is an epoch that the operator has begun from moved disks, from copies, or after a loss.
// It follows so many doubted records, whose revisions a lost history may also have used.
func (e Epochs) ThenFork(next Epoch, doubted uint32) Epochs {
	return e.Then(Epoch{First: next.First, ID: EpochID(doubted)}).Then(next)
}

// Terms returns the term with which each epoch begins. A doubted record counts as one of the epoch that doubts it.
func (e Epochs) Terms() (terms Terms) {
	for i := 0; i < e.count(); i++ {
		next := e.at(i)
		if e.marksFork(i) {
			i++
			next = Epoch{First: next.First - tuple.Revision(next.ID), ID: e.at(i).ID}
		}
		terms = append(terms.Through(next.First-1), Term{First: next.First, Epoch: next.ID})
	}
	return terms
}

func (e Epochs) count() int { return len(e) / EpochBytes }

// at returns the log's first epoch for an index of -1.
func (e Epochs) at(i int) Epoch {
	if i < 0 {
		return Epoch{}
	}
	raw := []byte(e[i*EpochBytes:][:EpochBytes])
	return Epoch{First: tuple.Revision(binary.BigEndian.Uint64(raw)), ID: EpochID(binary.BigEndian.Uint32(raw[8:]))}
}

// Last returns the newest epoch.
func (e Epochs) Last() Epoch { return e.at(e.count() - 1) }

// Beginning returns the first revision of an epoch, if the log has had it.
func (e Epochs) Beginning(id EpochID) (_ tuple.Revision, found bool) {
	for i := -1; i < e.count(); i++ {
		if e.at(i).ID == id && !e.marksFork(i) {
			return e.at(i).First, true
		}
	}
	return 0, false
}

// ForksAfter returns the forks that began after a revision, in order.
func (e Epochs) ForksAfter(revision tuple.Revision) (forks []Epoch) {
	for i := e.Through(revision).count(); i < e.count(); i++ {
		if e.marksFork(i) {
			forks = append(forks, e.at(i+1))
		}
	}
	return forks
}

func (e Epochs) marksFork(i int) bool { return i+1 < e.count() && e.at(i+1).First == e.at(i).First }

// Stamp is what a token says: a revision, and which of the records that have borne it is meant.
type Stamp struct {
	Revision tuple.Revision
	// Epoch is the ID of the record's epoch. In a token or a cursor, the Number of its Term is XORed into that.
	Epoch EpochID
}

// Stamp names a record among the voters, supposing that no further epoch begins before it. Tokens need Terms.Stamp.
func (e Epochs) Stamp(revision tuple.Revision) Stamp {
	return Stamp{Revision: revision, Epoch: e.Through(revision).Last().ID}
}

// Has reports whether a stamp is of this history, supposing that no further epoch begins before its revision.
func (e Epochs) Has(at Stamp) bool { return e.Stamp(at.Revision) == at }

// Through returns the epochs that had begun by a revision.
func (e Epochs) Through(revision tuple.Revision) Epochs {
	if revision >= e.Last().First {
		return e
	}
	return e[:EpochBytes*sort.Search(e.count(), func(i int) bool { return e.at(i).First > revision })]
}

// ErrLost refuses a token or a cursor whose stamp is not the log's.
var ErrLost error = fault.New(codes.InvalidArgument, "", "invalid token: it names writes that were lost, since the cluster's "+
	"data was put back from an older copy; make those writes again, and replace the token")
