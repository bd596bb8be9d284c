package voter

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestWritesStopBeforeAMajorityOfDisksIsFullAndGoOnOnceTheLogIsTrimmed(t *testing.T) {
	withHosts(t, 3, func(g *group) {
		var overfull atomic.Bool
		for _, h := range g.hosts[1:] {
			h.wrap = func(fs vfs.FS) vfs.FS { return storefault.Sized{FS: fs, TotalBytes: 12 << 20, Overfull: &overfull} }
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		roomy, random, proposed := g.hosts[0], rand.NewChaCha8([32]byte{}), 0
		propose := func(need change.Need, sizeBytes int) error {
			proposed++
			p := touch(roomy, fmt.Sprint(proposed))
			p.Updates[0].Delete, p.Metadata = need != change.Adding, make([]byte, sizeBytes)
			if must.Get(random.Read(p.Metadata)); need == change.Revoking {
				p.Present = []tuple.Key{p.Updates[0].Key}
			}
			_, err := roomy.Propose(g.Context(), p)
			return err
		}
		for _, need := range []change.Need{change.Adding, change.Ordinary} {
			err := propose(need, 0)
			for g.must(err); err == nil && !overfull.Load(); {
				err = propose(need, 64<<10)
			}
			if !errors.Is(err, change.ErrNoRoom) {
				g.Fatalf("a flood of need %d ended with %v", need, err)
			}
		}
		g.must(propose(change.Revoking, 0))
		g.must(roomy.Trim(g.Context(), roomy.Checkpoint().Revision, 0))
		time.Sleep(105 * time.Second)
		if g.must(propose(change.Adding, 64<<10)); overfull.Load() {
			g.Error("a disk was full")
		}
	})
}

func TestAKeptLogIsReportedLongBeforeItStopsWrites(t *testing.T) {
	withHosts(t, 1, func(g *group) {
		h, random := g.hosts[0], rand.NewChaCha8([32]byte{})
		h.wrap = func(fs vfs.FS) vfs.FS {
			return storefault.Sized{FS: fs, TotalBytes: 128 << 20, Overfull: new(atomic.Bool)}
		}
		g.start(h)
		g.awaitServing(h)
		writtenMiB := 0
		for ; writtenMiB < 40 && h.Status().LogIsSmall; writtenMiB++ {
			p := touch(h, fmt.Sprint(writtenMiB))
			p.Metadata = make([]byte, 1<<20)
			must.Get(random.Read(p.Metadata))
			must.Get(h.Propose(g.Context(), p))
			time.Sleep(5 * time.Second)
		}
		if writtenMiB < 10 || writtenMiB == 40 {
			g.Errorf("on a disk of 128 MiB, the log was small until %d MiB", writtenMiB)
		}
	})
}

// Each write is refused by its size, so no disk ever passes its floor. Nothing more is written, so Pebble frees nothing by itself.
func TestDisksThatRestAboveTheirFloorGetTheSpaceOfATrimmedLogBack(t *testing.T) {
	withHosts(t, 3, func(g *group) {
		for _, h := range g.hosts {
			h.wrap = func(fs vfs.FS) vfs.FS {
				return storefault.Sized{FS: fs, TotalBytes: 24 << 20, Overfull: new(atomic.Bool)}
			}
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		h, random := g.hosts[0], rand.NewChaCha8([32]byte{})
		propose := func() error {
			p := touch(h, fmt.Sprint(random.Uint64()))
			p.Metadata = make([]byte, 3<<20)
			must.Get(random.Read(p.Metadata))
			_, err := h.Propose(g.Context(), p)
			time.Sleep(2 * time.Second)
			return err
		}
		err := propose()
		for g.must(err); err == nil; {
			err = propose()
		}
		if !errors.Is(err, change.ErrNoRoom) || h.shortOfRoom() {
			g.Fatalf("the writes ended with %v, and the disk is short: %v", err, h.shortOfRoom())
		}
		time.Sleep(30 * time.Second)
		g.must(h.Trim(g.Context(), h.Checkpoint().Revision, 0))
		time.Sleep(2 * time.Minute)
		g.must(propose())
	})
}
