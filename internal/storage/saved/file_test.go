package saved

import (
	"errors"
	"io"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

const diskBytes, reserveBytes, fileBytes = 100 << 20, diskBytes / 5, 4 << 20

// smallDisk has whatever room the test says.
type smallDisk struct {
	vfs.FS
	freeBytes uint64
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: d.freeBytes}, nil
}

func TestAFileLeavesTheDataItsRoom(t *testing.T) {
	const enough = reserveBytes + fileBytes + 2*fileBytes/marginShare
	for name, free := range map[string]struct{ before, during, after uint64 }{
		"with room":            {enough, enough - fileBytes, enough - fileBytes},
		"short at first":       {enough - 1, enough, enough},
		"short while it grows": {enough, reserveBytes, enough},
		"short later":          {enough, enough, reserveBytes},
	} {
		small := &smallDisk{vfs.NewMem(), free.before}
		file := File{FS: small, Name: "saved"}
		err := file.Write(fileBytes, func(w io.Writer) error {
			small.freeBytes = free.during
			_, err := w.Write(make([]byte, fileBytes))
			return err
		})
		if err != nil && !errors.Is(err, disk.ErrNoRoom) {
			t.Errorf("%s, saving failed with %v", name, err)
		}
		small.freeBytes = free.after
		file.GiveWay()
		if names := must.Get(small.List("")); len(names) > 0 != (name == "with room") {
			t.Errorf("%s, the disk has the files %q", name, names)
		}
	}
}

func TestWhatACrashLeftOfASaveIsRemoved(t *testing.T) {
	file := File{FS: vfs.NewMem(), Name: "saved"}
	must.Do(must.Get(file.FS.Create(file.temporary(), vfs.WriteCategoryUnspecified)).Close())
	if err := file.Read(nil); !errors.Is(err, fs.ErrNotExist) || len(must.Get(file.FS.List(""))) > 0 {
		t.Errorf("reading gave %v, and left %q", err, must.Get(file.FS.List("")))
	}
}

func TestSavesAverageUnder20MBASecondWhateverTheirSize(t *testing.T) {
	for _, sizeBytes := range []int{500 << 20, 5 << 30, 40 << 30} {
		for _, isBusy := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				began, piece := time.Now(), make([]byte, bufferBytes)
				file := File{FS: &smallDisk{vfs.NewMem(), 1 << 50}, Busy: func() bool { return isBusy }, Attempt: Begin()}
				w := &watchful{File: file, out: io.Discard, sizeBytes: int64(sizeBytes)}
				for written := 0; written < sizeBytes; {
					written += must.Get(w.Write(piece))
				}
				took := time.Since(began)
				for schedule := file.Attempt.End(); !schedule.IsDue(Outdated); {
					time.Sleep(time.Second)
				}
				if leastTime := time.Duration(sizeBytes/20e6) * time.Second; time.Since(began) < leastTime || (isBusy && took < leastTime) {
					t.Errorf("%d bytes took %v, and the next save is due after %v", sizeBytes, took, time.Since(began))
				}
			})
		}
	}
}

func TestOnlyABusyNodeSpreadsItsWrites(t *testing.T) {
	const sizeBytes = 100 << 20
	for _, busyFor := range []time.Duration{0, spreadTime / 4, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			began, piece := time.Now(), make([]byte, bufferBytes)
			file := File{FS: &smallDisk{vfs.NewMem(), diskBytes}, Busy: func() bool { return time.Since(began) < busyFor }}
			file.Attempt = Begin()
			w := &watchful{File: file, out: io.Discard, sizeBytes: sizeBytes}
			for written := 0; written < sizeBytes; {
				written += must.Get(w.Write(piece))
			}
			if took, want := time.Since(began), min(busyFor, spreadTime); (took - want).Abs() > time.Second {
				t.Errorf("a node that was busy for %v wrote for %v, want %v", busyFor, took, want)
			}
			if cost := file.Attempt.End().Took; cost != 0 {
				t.Errorf("its pauses count as a cost of %v", cost)
			}
		})
	}
}
