package raftlog

import (
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"quillhouse.example/pemba/internal/lab/must"
)

// hogged is a disk of which another program has taken all but so many bytes.
type hogged struct {
	vfs.FS
	freeBytes atomic.Uint64
}

func (d *hogged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: d.freeBytes.Load()}, nil
}

// A new journal would wait for room, and every commit with it. The present one has room of its own.
func TestALogKeepsItsJournalWhileTheDiskIsFullToTheLastByte(t *testing.T) {
	fs := &hogged{FS: vfs.NewMem()}
	fs.freeBytes.Store(50 << 30)
	log := must.Get(Open(fs, "log", 8<<20, slog.New(slog.DiscardHandler)))
	defer log.Close()
	must.Do(log.Commit(
		Write{Replace: true, Mark: &Mark{Index: 1, Term: 1}},
		Write{Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: new(uint64(1))}}, Sync: true},
	))
	newestJournal := func() string {
		return slices.Max(slices.DeleteFunc(must.Get(fs.List("log")), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
	}
	before := newestJournal()
	fs.freeBytes.Store(0)
	if must.Do(log.Reclaim(t.Context())); newestJournal() != before {
		t.Error("it began a journal that had no room")
	}
	fs.freeBytes.Store(1 << 20)
	if must.Do(log.Reclaim(t.Context())); newestJournal() == before {
		t.Error("it did not reclaim space once it could")
	}
}
