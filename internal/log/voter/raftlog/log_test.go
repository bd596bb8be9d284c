package raftlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
)

// storage makes a Log a whole raft.Storage.
type storage struct{ *Log }

func (storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) { return nil, nil, nil }

// describe prints all that Raft can ask of a storage.
func describe(s raft.Storage) string {
	first, last := must.Get(s.FirstIndex()), must.Get(s.LastIndex())
	_, err := s.Term(first - 2)
	text := fmt.Sprintln(first, last, must.Get(s.Term(first-1)), must.Get(s.Term(last)), err)
	for from := first; from <= last; from++ {
		entries := must.Get(s.Entries(from, last+1, 40))
		text += fmt.Sprintln(len(entries), entries[0].GetIndex(), must.Get(s.Term(from)), entries[0].GetData()[0])
	}
	return text
}

// TestAgreesWithRaftsOwnStorage appends, overwrites, cuts and replaces the log, with power cuts in between.
func TestAgreesWithRaftsOwnStorage(t *testing.T) {
	random, fs, logger := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	log, model := must.Get(Open(fs, "log", 32<<20, logger)), raft.NewMemoryStorage()
	defer func() { log.Close() }()
	commit := func(w Write) {
		w.Sync = true
		must.Get(0, log.Commit(w))
		log.Committed(w)
	}
	term := uint64(1)
	for step := range 400 {
		last, marked := must.Get(model.LastIndex()), log.MarkAtMost(math.MaxUint64).Index
		switch kind := random.IntN(20); {
		case kind == 0 || step == 0:
			mark := &Mark{Index: last + 2, Term: term, Revision: last + 2, State: []byte("state")}
			commit(Write{Replace: true, Mark: mark})
			must.Get(0, model.ApplySnapshot(must.Get(log.Snapshot())))
		case kind < 3:
			crashed := fs.CrashClone(vfs.CrashCloneCfg{})
			log.Close()
			fs, log = crashed, must.Get(Open(crashed, "log", 32<<20, logger))
		case kind < 6 && marked < last:
			commit(Write{Mark: &Mark{Index: marked + 1, Term: must.Get(model.Term(marked + 1)), Revision: marked + 1}})
		case kind < 8:
			mark := log.MarkAtMost(marked - random.Uint64N(2))
			if cut, ok := log.Cut(mark, mark.Index+2-min(mark.Index, uint64(step%4))); ok {
				commit(cut)
				must.Get(0, model.Compact(mark.Index))
			}
		default:
			from := last + 1 - random.Uint64N(min(last-marked, 4)+1)
			term++
			var entries []*raftpb.Entry
			for i := range 1 + random.Uint64N(3) {
				entries = append(entries, &raftpb.Entry{Index: new(from + i), Term: new(term), Type: raftpb.EntryNormal.Enum(), Data: []byte{byte(step)}})
			}
			commit(Write{Entries: entries})
			must.Get(0, model.Append(entries))
		}
		if got, want := describe(storage{log}), describe(model); got != want {
			t.Fatalf("after step %d the log is\n%s\nand not\n%s", step, got, want)
		}
	}
}

// Pebble splits overlapping range deletions at each other's ends, so n that all began at zero would make n²/2 pieces.
func TestCutsTakeMemoryInProportion(t *testing.T) {
	log := must.Get(Open(vfs.NewMem(), "log", 32<<20, slog.New(slog.DiscardHandler)))
	defer log.Close()
	commit := func(w Write) {
		must.Get(0, log.Commit(w))
		log.Committed(w)
	}
	const cuts = 1000
	commit(Write{Replace: true, Mark: &Mark{Index: 1, Term: 1}})
	for index := uint64(2); index < cuts; index++ {
		mark := Mark{Index: index, Term: 1}
		commit(Write{Mark: &mark, Entries: []*raftpb.Entry{{Index: &index, Term: &mark.Term}}})
		cut, _ := log.Cut(mark, index)
		commit(cut)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	earlier := log.Scan(cuts-2, cuts-1, func(*raftpb.Entry) bool { return true })
	runtime.ReadMemStats(&after)
	if !errors.Is(earlier, raft.ErrCompacted) {
		t.Errorf("a read before the last cut gave %v", earlier)
	}
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 4<<20 {
		t.Errorf("a read after %d cuts took %d MiB", cuts, bytes>>20)
	}
}

// The disk is too full for any compaction, and the log's tables are larger than what is free.
func TestAFullDiskGetsBackTheSpaceOfWhatIsCut(t *testing.T) {
	const diskBytes = 64 << 20
	memory := vfs.NewCrashableMem()
	fs := storefault.Sized{FS: memory, TotalBytes: diskBytes, Overfull: new(atomic.Bool)}
	log := must.Get(Open(fs, "log", 8<<20, slog.New(slog.DiscardHandler)))
	defer func() { log.Close() }()
	commit := func(w Write) {
		must.Do(log.Commit(w))
		log.Committed(w)
	}
	commit(Write{Replace: true, Mark: &Mark{Index: 1, Term: 1}})
	random, last := rand.NewChaCha8([32]byte{}), uint64(1)
	appendUntil := func(freeBytes int64) {
		for diskBytes-storefault.UsedBytes(memory, "/") > freeBytes {
			data := make([]byte, 64<<10)
			_, _ = random.Read(data) // It never fails.
			last++
			commit(Write{Entries: []*raftpb.Entry{{Index: new(last), Term: new(uint64(1)), Data: data}}, HardState: &raftpb.HardState{Commit: new(last)}})
		}
	}
	appendUntil(20 << 20)
	must.Do(log.db.Compact(t.Context(), key(entryKey, 0), key(versionKey, 1), false))
	mark := Mark{Index: last - 40, Term: 1, Revision: 1}
	commit(Write{Mark: &mark})
	appendUntil(4 << 20)
	cut, _ := log.Cut(mark, mark.Index)
	commit(cut)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	must.Do(log.Reclaim(ctx))

	crashed := memory.CrashClone(vfs.CrashCloneCfg{})
	log.Close() // That waits for the files to be removed.
	if used := storefault.UsedBytes(memory, "/"); used > diskBytes/2 {
		t.Errorf("%d MiB are still in use", used>>20)
	}
	log = must.Get(Open(crashed, "log", 8<<20, slog.New(slog.DiscardHandler)))
	if first := must.Get(log.FirstIndex()); first != mark.Index+1 || len(must.Get(log.Entries(first, last+1, math.MaxUint64))) != int(last-mark.Index) {
		t.Errorf("after a power cut, the log begins at %d, or lacks entries", first)
	}
}

func TestAnEntryIsNotReadAgainForItsTerm(t *testing.T) {
	const entryBytes = 2 << 20
	log := must.Get(Open(vfs.NewMem(), "log", 1<<20, slog.New(slog.DiscardHandler)))
	writes := []Write{{Replace: true, Mark: &Mark{Index: 1, Term: 1}}}
	for index := uint64(2); index < 5; index++ {
		writes = append(writes, Write{Entries: []*raftpb.Entry{{Index: new(index), Term: new(index), Data: make([]byte, entryBytes)}}})
	}
	for _, w := range writes {
		must.Get(0, log.Commit(w))
		log.Committed(w)
	}
	must.Get(log.Entries(3, 5, 1<<20))
	log.Close() // From here on, any read of the disk fails.
	if term, err := log.Term(3); term != 3 || err != nil {
		t.Errorf("the term of an entry that has been sent is %d, %v", term, err)
	}
}

func TestAListingThatFailsAsTheLogOpensIsAnError(t *testing.T) {
	withSearchedLog(t, "with a compaction due", func(l *searchedLog) {
		for index := range uint64(3) {
			l.append(1, 2+index*8, 8, 64<<10)
		}
		l.write(Write{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(3))}}})
		sound := l.fs.(*vfs.MemFS)
		for failing := 1; ; failing++ {
			var listings atomic.Int64
			fs := errorfs.Wrap(sound.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpList && listings.Add(1) == int64(failing) {
					return syscall.EIO
				}
				return nil
			}))
			log, err := Open(fs, "log", 32<<20, slog.New(slog.DiscardHandler))
			if err == nil {
				log.Close()
			}
			if reached := listings.Load() >= int64(failing); reached != errors.Is(err, syscall.EIO) {
				l.Fatalf("listing %d was reached: %v, and the start gave %v", failing, reached, err)
			} else if !reached {
				return
			}
		}
	})
}
