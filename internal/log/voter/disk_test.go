package voter

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/model/change"
)

func TestTrimmedLogRefillsAnEmptyVoterAndStillKnowsIDs(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		leader, others := g.split()
		schema, err := leader.Propose(g.within(time.Second), change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Schema, Text: "definition user {}"}})
		g.must(err)
		early := touch(leader, "early")
		time.Sleep(100 * time.Second)
		recent := touch(leader, "recent")
		revision := g.write(leader, "recent")
		if err := leader.Trim(g.within(time.Second), revision, 7); !errors.Is(err, change.ErrConflict) {
			g.Fatalf("a trim for another placement gave %v", err)
		}
		g.must(leader.Trim(g.within(time.Second), revision, 0))
		time.Sleep(12 * time.Second)
		for _, h := range append(others, leader) {
			g.kill(h)
			wipe(h)
			g.start(h)
			g.awaitServing(h)
			g.records(h, revision)
		}
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		_, err = leader.await(g.Context(), func(c *core, w waiter) {
			if first, _ := c.log.FirstIndex(); first < 50 {
				g.Errorf("the log still starts at entry %d", first)
			}
			w.answer(0, nil)
		})
		g.must(err)
		if _, _, err := leader.Read(g.within(time.Second), revision-1, 1); !errors.Is(err, change.ErrTrimmed) {
			g.Fatalf("a read before the trim gave %v", err)
		}
		if again, err := leader.Propose(g.within(5*time.Second), recent); err != nil || again.Revision != revision {
			g.Fatalf("a resent write gave revision %d (%v), want %d", again, err, revision)
		}
		if _, err := leader.Propose(g.within(time.Second), early); !errors.Is(err, change.ErrTooOld) {
			g.Fatalf("a write from before the window gave %v", err)
		}
		if got := leader.Checkpoint(); got.SchemaRevision != schema.Revision || got.SchemaText == "" {
			g.Fatalf("the snapshot lost the schema: %+v", got)
		}
	})
}

func TestOldRecordsAreReadFromDisk(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		revision := g.write(h, "old")
		time.Sleep(2 * time.Minute)
		g.kill(h)
		g.start(h)
		if found, _, _, _ := h.tail.read(revision-1, 1); found.last >= revision {
			g.Fatal("the record is still in memory")
		}
		g.mustHold(h, revision, "old")
	})
}

func TestFullDiskStopsOnlyItsVoterAndLosesNothing(t *testing.T) {
	for _, n := range []int{1, 3} {
		withHosts(t, n, func(g *group) {
			var full atomic.Bool
			h := g.hosts[0]
			h.wrap = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			g.start(g.hosts...)
			g.awaitServing(g.hosts...)
			revision := g.write(h, "kept")
			full.Store(true)
			if _, err := h.Propose(g.within(time.Second), touch(h, "refused")); err == nil {
				g.Fatal("a voter with a full disk acknowledged a write")
			}
			if <-h.Done(); !errors.Is(h.Err(), syscall.ENOSPC) {
				g.Fatalf("the voter stopped with %v", h.Err())
			}
			if n > 1 {
				g.write(g.hosts[1], "meanwhile")
			}
			g.kill(h)
			full.Store(false)
			g.start(h)
			g.mustHold(h, revision, "kept")
		})
	}
}

// damage overwrites some bytes of each file whose name contains part.
func (g *group) damage(disk vfs.FS, part string) {
	names, err := disk.List("log")
	g.must(err)
	for _, name := range names {
		if strings.Contains(name, part) {
			file, err := disk.OpenReadWrite("log/"+name, vfs.WriteCategoryUnspecified)
			g.must(err)
			_, err = file.WriteAt([]byte("not what was written here"), 9)
			g.must(errors.Join(err, file.Close()))
		}
	}
}

func TestCorruptLogIsRefilled(t *testing.T) {
	for _, part := range []string{".sst", "MANIFEST", "OPTIONS", "marker", ""} {
		t.Run(part, func(t *testing.T) {
			withGroup(t, 3, func(g *group) {
				h := g.hosts[1]
				revision := g.write(h, "kept")
				g.kill(h)
				g.start(h) // This moves the journal into a table.
				g.awaitServing(h)
				g.kill(h)
				g.damage(h.disk, part)
				g.start(h)
				g.mustHold(h, revision, "kept")
			})
		})
	}
}

// A lone voter has nobody to refill it, so it must notice damage rather than start without its writes.
func TestLoneVoterRefusesADamagedLog(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		h := g.hosts[0]
		revision := g.write(h, "kept")
		g.kill(h)
		g.start(h)
		g.awaitServing(h)
		g.kill(h)
		for _, part := range []string{".sst", "MANIFEST"} {
			disk := h.copyDisk()
			g.damage(disk, part)
			if v, err := Open(Config{Name: h.member.Name, FS: disk, Dir: "log"}); err == nil {
				v.Close()
				g.Fatalf("with a damaged %s, the log opened at revision %d of %d", part, v.Checkpoint().Revision, revision)
			}
		}
	})
}
