// Package raftlog keeps one voter's Raft log on disk, in Pebble.
//
// Beside the entries it keeps marks: the caller's state at some of them. The first mark is where the log
// starts, and serves as the Raft snapshot; the log is cut by starting at a later one.
// Entries before the start may stay on disk, where only Scan finds them.
package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/platform/disk"
)

// Mark is the caller's state once the entry at Index has been applied.
type Mark struct {
	Index, Term uint64
	// Revision lets the caller choose among marks without reading their states.
	Revision uint64
	State    []byte
}

// Log is a raft.Storage, but for InitialState, since the members are in the caller's state.
// One goroutine owns it, except that another may call Commit, and any may call Scan and ReadDisk.
type Log struct {
	*rows
	hard *raftpb.HardState
	note []byte
	// marks is in order of index, without states. It is empty only in a log that has never held anything.
	marks []Mark
	// cached holds the entries that end at lastIndex, or none.
	cached                      []*raftpb.Entry
	cachedBytes, maxCachedBytes int
	lastIndex, lastTerm         uint64
	terms                       knownTerms
}

// Open opens or creates the log in dir. It holds up to four times bufferBytes: the newest entries, and three write buffers.
func Open(fs vfs.FS, dir string, bufferBytes int, logger *slog.Logger) (*Log, error) {
	d, err := openRows(fs, dir, bufferBytes, logger)
	if err != nil {
		return nil, err
	}
	l := &Log{rows: d, maxCachedBytes: bufferBytes, hard: &raftpb.HardState{}, terms: knownTerms{}}
	if err := l.load(); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) load() error {
	err := l.each(hardStateKey, 0, 1, func(_ uint64, value []byte) bool {
		l.hard = &raftpb.HardState{Term: new(field(value, 0)), Vote: new(field(value, 1)), Commit: new(field(value, 2))}
		return true
	})
	err = errors.Join(err, l.each(noteKey, 0, 1, func(_ uint64, value []byte) bool {
		l.note = slices.Clone(value)
		return true
	}))
	err = errors.Join(err, l.each(markKey, 0, math.MaxUint64, func(index uint64, value []byte) bool {
		l.marks = append(l.marks, Mark{Index: index, Term: field(value, 0), Revision: field(value, 1)})
		return true
	}))
	if err != nil || len(l.marks) == 0 {
		return err
	}
	newest := l.marks[len(l.marks)-1]
	l.lastIndex, l.lastTerm = newest.Index, newest.Term
	err = l.each(entryKey, newest.Index+1, math.MaxUint64, func(index uint64, value []byte) bool {
		l.lastIndex, l.lastTerm = index, field(value, 0)
		return true
	})
	if err == nil && l.hard.GetCommit() > l.lastIndex {
		return l.Check(fmt.Errorf("%w: it ends at entry %d, but %d was committed", disk.ErrCorrupt, l.lastIndex, l.hard.GetCommit()))
	}
	l.writtenIndex = l.lastIndex
	return err
}

// HardState returns the term, vote and commit index on disk.
func (l *Log) HardState() *raftpb.HardState { return l.hard }

// Note returns what the caller has written down about itself, or nil.
func (l *Log) Note() []byte { return l.note }

// Last returns the term and index of the last entry on disk.
func (l *Log) Last() (term, index uint64) { return l.lastTerm, l.lastIndex }

// MarkAtMost returns the last mark whose revision is at most the given one, or else the first, without its state.
func (l *Log) MarkAtMost(revision uint64) Mark {
	above := slices.IndexFunc(l.marks, func(m Mark) bool { return m.Revision > revision })
	if above < 0 {
		above = len(l.marks)
	}
	if len(l.marks) == 0 {
		return Mark{}
	}
	return l.marks[max(above-1, 0)]
}

// State returns a mark's state.
func (l *Log) State(m Mark) (state []byte, err error) {
	err = l.each(markKey, m.Index, m.Index+1, func(_ uint64, value []byte) bool {
		state = slices.Clone(value[2*fieldBytes:])
		return true
	})
	return state, err
}

// Cut makes the log start at a mark. It returns the write that frees the space, or false if there is none to free.
// The entries from keepFrom on stay on disk.
func (l *Log) Cut(at Mark, keepFrom uint64) (Write, bool) {
	i, found := slices.BinarySearchFunc(l.marks, at.Index, func(m Mark, index uint64) int { return cmp.Compare(m.Index, index) })
	if !found || i == 0 {
		return Write{}, false
	}
	cut := Write{cutFrom: l.first().Index, cutAt: at.Index, keepFrom: min(keepFrom, at.Index+1)}
	l.marks = slices.Delete(l.marks, 0, i)
	clear(l.terms)
	return cut, true
}

// Committed makes a write visible, once Commit has returned.
func (l *Log) Committed(w Write) {
	if w.HardState != nil {
		l.hard = w.HardState
	}
	if w.Note != nil {
		l.note = w.Note
	}
	if w.Replace || (len(w.Entries) > 0 && w.Entries[0].GetIndex() <= l.lastIndex) {
		clear(l.terms)
	}
	if w.Replace {
		l.marks, l.cached, l.cachedBytes = nil, nil, 0
		l.lastIndex, l.lastTerm = w.Mark.Index, w.Mark.Term
	}
	if w.Mark != nil {
		l.marks = append(l.marks, Mark{Index: w.Mark.Index, Term: w.Mark.Term, Revision: w.Mark.Revision})
	}
	if len(w.Entries) > 0 {
		l.cache(w.Entries)
	}
}

func (l *Log) cache(entries []*raftpb.Entry) {
	for len(l.cached) > 0 && l.cached[len(l.cached)-1].GetIndex() >= entries[0].GetIndex() {
		l.cachedBytes -= footprint(l.cached[len(l.cached)-1])
		l.cached = l.cached[:len(l.cached)-1]
	}
	for _, e := range entries {
		l.cached = append(l.cached, e)
		l.cachedBytes += footprint(e)
		l.lastIndex, l.lastTerm = e.GetIndex(), e.GetTerm()
	}
	for l.cachedBytes > l.maxCachedBytes {
		l.cachedBytes -= footprint(l.cached[0])
		l.cached[0], l.cached = nil, l.cached[1:]
	}
}

func footprint(e *raftpb.Entry) int { return len(e.GetData()) + 256 }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.first().Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.lastIndex, nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index == l.lastIndex {
		return l.lastTerm, nil
	}
	if first := l.first(); index == first.Index {
		return first.Term, nil
	}
	if term, found := l.terms.at(index); found {
		return term, nil
	}
	entries, err := l.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if from <= l.first().Index {
		return nil, raft.ErrCompacted
	}
	if to > l.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	if firstCached := l.lastIndex + 1 - uint64(len(l.cached)); from >= firstCached {
		found := limited{maxBytes: maxBytes}
		for _, e := range l.cached[from-firstCached : to-firstCached] {
			if !found.add(e) {
				break
			}
		}
		return found.entries, nil
	}
	entries, err := l.ReadDisk(from, to, maxBytes)
	for _, e := range entries {
		l.terms.note(e.GetIndex(), e.GetTerm())
	}
	return entries, err
}

// ReadDisk is Entries for any goroutine that knows them to be on the disk.
func (l *Log) ReadDisk(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	found := limited{maxBytes: maxBytes}
	err := l.Scan(from, to, found.add)
	if errors.Is(err, raft.ErrCompacted) {
		err = l.Check(fmt.Errorf("%w: entries from %d to %d are missing", disk.ErrCorrupt, from, to))
	}
	return found.entries, err
}

// limited gathers entries up to a size, but at least one.
type limited struct {
	entries             []*raftpb.Entry
	sizeBytes, maxBytes uint64
}

func (l *limited) add(e *raftpb.Entry) bool {
	if l.sizeBytes += uint64(proto.Size(e)); l.sizeBytes > l.maxBytes && len(l.entries) > 0 {
		return false
	}
	l.entries = append(l.entries, e)
	return true
}

// Snapshot implements raft.Storage. The receiver fills in the membership, from the state.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	first := l.first()
	state, err := l.State(first)
	return &raftpb.Snapshot{Data: state, Metadata: &raftpb.SnapshotMetadata{Index: new(first.Index), Term: new(first.Term)}}, err
}

func (l *Log) first() Mark {
	if len(l.marks) == 0 {
		return Mark{}
	}
	return l.marks[0]
}

// Scan visits the entries on disk from one index up to another. It returns raft.ErrCompacted if one is missing.
func (l *Log) Scan(from, to uint64, visit func(*raftpb.Entry) bool) error {
	more := true
	err := l.each(entryKey, from, to, func(index uint64, value []byte) bool {
		if index != from {
			return false
		}
		from++
		more = visit(&raftpb.Entry{
			Index: &index, Term: new(field(value, 0)), Type: new(raftpb.EntryType(field(value, 1))), Data: slices.Clone(value[2*fieldBytes:]),
		})
		return more
	})
	if err == nil && more && from < to {
		return raft.ErrCompacted
	}
	return err
}

// Every value starts with big-endian fields of this size.
const fieldBytes = 8

func field(value []byte, i int) uint64 { return binary.BigEndian.Uint64(value[i*fieldBytes:]) }

// put adds a row made of fields and then data.
func put(b *pebble.Batch, kind byte, index uint64, data []byte, fields ...uint64) error {
	k := key(kind, index)
	row := b.SetDeferred(len(k), len(fields)*fieldBytes+len(data))
	copy(row.Key, k)
	for i, f := range fields {
		binary.BigEndian.PutUint64(row.Value[i*fieldBytes:], f)
	}
	copy(row.Value[len(fields)*fieldBytes:], data)
	return row.Finish()
}
