package halo

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/saved"
)

func TestAHaloOfManySectionsIsRestoredWhole(t *testing.T) {
	p, saved, random := plan.Compile(must.Get(schema.Compile(folderSchema))), newTable(14), rand.NewPCG(1, 4)
	saved.maxBytes = math.MaxInt
	chain := make([]ident.ID, 3*sectionBytes/(entryBytes+4))
	for i := range chain {
		chain[i] = ident.ID{Hi: random.Uint64(), Lo: random.Uint64()}
	}
	listOf := func(i int) list.List {
		return list.List(nil).AppendPlainHeader(p.Kinds[0].Tag, 1).AppendID(chain[(i+1)%len(chain)])
	}
	for i, id := range chain {
		n, _ := saved.name(p.Types[0], id)
		l := saved.pack(nil, listOf(i), p)
		r := saved.rewrite(n.index())
		r.set(n, l)
		r.commit()
	}
	buckets, file := make([]*header, len(saved.buckets)), new(bytes.Buffer)
	for i := range buckets {
		buckets[i] = saved.buckets[i].Load()
	}
	must.Do(encode(t.Context(), file, description{Buckets: len(buckets), Types: saved.types, Layouts: layouts{}}, buckets, func() {}))
	restored := must.Get(decode(t.Context(), file, math.MaxInt, func(*description) error { return nil })).table
	if restored.counts != saved.counts {
		t.Errorf("it counts %d lists of %d", restored.lists(), saved.lists())
	}
	for i, id := range chain {
		if l, _ := restored.appendList(nil, id, math.MaxInt); !bytes.Equal(l, listOf(i)) {
			t.Fatalf("list %d is %x, want %x", i, l, listOf(i))
		}
	}
}

// sharedDisk has as much free space as a test says, beyond its reserve.
type sharedDisk struct {
	vfs.FS
	spareBytes atomic.Int64
}

func (d *sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 30
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: uint64(disk.Space{TotalBytes: totalBytes}.ReserveBytes() + d.spareBytes.Load())}, nil
}

func TestASavedHaloNeedsLittleMoreThanItsSizeAndGivesWayToTheData(t *testing.T) {
	inWorld(t, func(w *world) {
		files := &sharedDisk{FS: vfs.NewMem()}
		w.stop()
		w.files = files
		w.start()
		w.grow()
		sizeBytes := w.table.Load().sizeBytes.Load()
		for _, step := range []struct {
			spareBytes int64
			isSaved    bool
		}{{sizeBytes, false}, {sizeBytes * 3 / 2, true}} {
			files.spareBytes.Store(step.spareBytes)
			time.Sleep(saved.IdlePause + tick)
			if _, err := files.Stat(FileName); (err == nil) != step.isSaved {
				t.Fatalf("with %d bytes to spare for a halo of %d: %v", step.spareBytes, sizeBytes, err)
			}
		}
		files.spareBytes.Store(sizeBytes / 16)
		time.Sleep(2 * tick)
		if _, err := files.Stat(FileName); err == nil {
			t.Error("the file stays on a disk that is nearly full")
		}
	})
}

func TestAHaloSavesOnlyItsChangesAndOutlastsTheLogWithThem(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		time.Sleep(saved.IdlePause)
		saves := w.State().Saves
		for range 3 {
			w.write(w.moves(2))
			time.Sleep(saved.IdlePause + 2*tick)
		}
		if s := w.State(); saves == 0 || s.Saves != saves {
			t.Errorf("after %d saves, three writes led to %d more", saves, s.Saves-saves)
		}
		w.stop()
		w.trimmed, w.forgotten = w.newest().Revision, w.newest().Revision
		w.write(w.moves(2))
		w.start()
		if needed, s := w.expectComplete(), w.State(); s.Restored == 0 || int(s.Read) > needed/3 || s.Saves > 0 {
			t.Errorf("a halo that needs %d lists is %+v", needed, s)
		}
		w.probe(10 * folders)
	})
}

func TestASavedHaloDoesNotRelyOnChangesThatASchemaLeftOut(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		time.Sleep(saved.IdlePause)
		w.setSchema(strings.Replace(folderSchema, "parent->view", "parent", 1))
		w.write(w.moves(folders))
		w.setSchema(folderSchema)
		w.stop()
		must.Get(w.unsaved.Flush(w.Context()))
		w.start()
		if w.expectComplete(); w.State().Restored == 0 {
			t.Error("the saved halo was thrown away")
		}
		w.probe(10 * folders)
	})
}

func TestASlowSaveCountsTheBucketsThatItHoldsAndThenHurries(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow()
		time.Sleep(saved.IdlePause)
		w.stop()
		w.files, w.stepTime, w.maxBytes = vfs.NewMem(), time.Second, 256<<10
		w.start()
		heldBytes := func() (held int) {
			w.locked(func() { held = w.table.Load().image.sizeBytes() })
			return held
		}
		for isSaving := false; !isSaving; time.Sleep(tick) {
			w.locked(func() { isSaving = w.isSaving })
		}
		mostBytes := 0
		for range 40 { // At its own pace the save would take some minutes.
			w.write(w.moves(20))
			if mostBytes = max(mostBytes, heldBytes()); w.State().Bytes < int(w.table.Load().sizeBytes.Load())+heldBytes() {
				t.Errorf("a save holds %d bytes, and the halo is %+v", heldBytes(), w.State())
			}
			time.Sleep(tick)
		}
		if mostBytes == 0 || mostBytes > w.maxBytes/heldShare || w.State().Saves == 0 {
			t.Errorf("a save has held %d bytes, and the halo is %+v", mostBytes, w.State())
		}
	})
}
