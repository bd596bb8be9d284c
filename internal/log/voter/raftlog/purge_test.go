package raftlog

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

// searchedLog is a log whose entries no compression hides from a search of its files.
type searchedLog struct {
	*Log
	*testing.T
	fs     vfs.FS
	random *rand.ChaCha8
}

func withSearchedLog(t *testing.T, name string, test func(*searchedLog)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			l := &searchedLog{T: t, fs: vfs.NewCrashableMem(), random: rand.NewChaCha8([32]byte{})}
			must.Do(l.fs.MkdirAll("log", 0o700))
			must.Do(disk.SyncDir(l.fs, "/"))
			l.open()
			defer func() { l.Close() }()
			l.write(Write{Replace: true, Mark: &Mark{Index: 1, Term: 1}})
			test(l)
		})
	})
}

func (l *searchedLog) open() {
	l.Log = must.Get(Open(l.fs, "log", 32<<20, slog.New(slog.DiscardHandler)))
}

func (l *searchedLog) write(w Write) {
	w.Sync = true
	must.Do(l.Commit(w))
	l.Committed(w)
}

// append puts the entries in tables, and returns some bytes of each.
func (l *searchedLog) append(term, from, count uint64, sizeBytes int) (samples [][]byte) {
	for index := from; index < from+count; index++ {
		data := make([]byte, sizeBytes)
		must.Get(l.random.Read(data))
		l.write(Write{Entries: []*raftpb.Entry{{Term: &term, Index: new(index), Data: data}}})
		samples = append(samples, data[sizeBytes/2:][:16])
	}
	must.Do(l.db.Flush())
	synctest.Wait()
	return samples
}

func (l *searchedLog) cutAt(index uint64) {
	mark := Mark{Index: index, Term: must.Get(l.Term(index))}
	l.write(Write{Mark: &mark})
	cut, _ := l.Cut(mark, index+1)
	l.write(cut)
}

func (l *searchedLog) mustPurge(below uint64, samples [][]byte) {
	if purged := must.Get(l.Purge(l.Context())); purged != below {
		l.Fatalf("it purged the entries below %d", purged)
	}
	for _, name := range must.Get(l.fs.List("log")) {
		data, _ := disk.ReadFile(l.fs, "log/"+name) // It may have gone.
		for i, sample := range samples {
			if bytes.Contains(data, sample) {
				l.Fatalf("%s has the dropped entry %d of %d", name, i+1, len(samples))
			}
		}
	}
}

func TestAPurgeLeavesNoEntryThatAnotherLeaderReplaced(t *testing.T) {
	const committed, large = 45, 128 << 10
	for _, cutAt := range []uint64{20, committed + 2} {
		for _, replacedBytes := range []int{64, large} {
			for _, laterBytes := range []int{64, large} {
				withSearchedLog(t, fmt.Sprint(cutAt, replacedBytes, laterBytes), func(l *searchedLog) {
					l.append(1, 2, committed-1, large)
					l.Close()
					l.open()
					replaced := l.append(1, committed+1, 40, replacedBytes)
					l.append(2, committed+1, 70, laterBytes)
					l.Close()
					l.open()
					l.cutAt(cutAt)
					l.mustPurge(cutAt+1, replaced)
				})
			}
		}
	}
}

func TestAPurgeWaitsForATableThatOnlyAReaderStillUses(t *testing.T) {
	withSearchedLog(t, "cut", func(l *searchedLog) {
		samples := l.append(1, 2, 10, 64)
		must.Do(l.Scan(2, 3, func(*raftpb.Entry) bool {
			l.cutAt(10)
			must.Do(l.db.Compact(l.Context(), key(entryKey, 0), key(entryKey, 11), false))
			if purged := must.Get(l.Purge(l.Context())); purged != 0 {
				l.Errorf("it vouches for the entries below %d while one of them is being read", purged)
			}
			return false
		}))
		l.mustPurge(11, samples[:9])
	})
}
