package watermark

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
)

func tempSharedFolder(t *testing.T) string {
	folder, err := os.MkdirTemp(sharedFolder, "test")
	if err != nil {
		t.Skip("this machine has no shared memory:", err)
	}
	t.Cleanup(func() { os.RemoveAll(folder) })
	return folder
}

func ownFile(folder, name string) string {
	return filepath.Join(folder, fmt.Sprint(sharedPrefix, name, "-", os.Geteuid()))
}

func TestSharedMemoryOutlastsItsProcessButNoRestore(t *testing.T) {
	folder := tempSharedFolder(t)
	path := ownFile(folder, "a")
	load := func() string {
		s := must.Get(openSharedIn(folder, "a"))
		defer s.Close()
		return string(s.Load())
	}
	if got := load(); got != "" {
		t.Errorf("new memory holds %q", got)
	}
	s := must.Get(openSharedIn(folder, "a"))
	for stalled := true; stalled; { // A store that stalls is taken for a restore.
		began := time.Now()
		must.Do(s.Store([]byte("mark")))
		stalled = time.Since(began) > storeTime/2
	}
	must.Do(s.Close())
	if got := load(); got != "mark" {
		t.Errorf("the memory holds %q", got)
	}
	backup := must.Get(os.ReadFile(path))
	binary.BigEndian.PutUint64(backup, binary.BigEndian.Uint64(backup)-uint64(time.Minute))
	must.Do(os.WriteFile(path, backup, 0o600))
	if got := load(); got != "" {
		t.Errorf("memory that was restored from a backup holds %q", got)
	}
}

func TestSharedMemoryIsNoOtherFile(t *testing.T) {
	folder := tempSharedFolder(t)
	other := filepath.Join(folder, "other")
	must.Do(os.WriteFile(other, nil, 0o600))
	for name, link := range map[string]func(string, string) error{"soft": os.Symlink, "hard": os.Link} {
		must.Do(link(other, ownFile(folder, name)))
		if _, err := openSharedIn(folder, name); err == nil {
			t.Errorf("a %s link was opened", name)
		}
	}
}

func TestAbandonedMemoryIsFreed(t *testing.T) {
	folder, long := tempSharedFolder(t), time.Now().Add(-3*Life)
	for _, name := range []string{"old", "recent"} {
		must.Do(must.Get(openSharedIn(folder, name)).Close())
	}
	must.Do(os.Chtimes(ownFile(folder, "old"), long, long))
	must.Do(must.Get(openSharedIn(folder, "new")).Close())
	if left := must.Get(os.ReadDir(folder)); len(left) != 2 || left[1].Name() != ownFile("", "recent") {
		t.Errorf("these are left: %v", left)
	}
}

func TestMemoryThatWasRemovedIsMadeAgain(t *testing.T) {
	folder := tempSharedFolder(t)
	s := must.Get(openSharedIn(folder, "a"))
	defer s.Close()
	must.Do(os.Remove(ownFile(folder, "a")))
	must.Do(s.Store([]byte("mark")))
	if got, err := os.ReadFile(ownFile(folder, "a")); err != nil || string(got[8:]) != "mark" || s.Removed() {
		t.Errorf("the file holds %q (%v)", got, err)
	}
	must.Do(os.RemoveAll(folder))
	s.foundAt = time.Time{}
	if must.Do(s.Store([]byte("mark"))); !s.Removed() {
		t.Error("a file that cannot be made again is not reported")
	}
}
