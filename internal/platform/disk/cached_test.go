package disk_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/platform/disk"
)

// On Linux a sync fails only once, and what it did not write can be read until the machine restarts. So a process that
// is restarted before that sees what the disk lacks.

// afterFailedFlush returns a database whose flush has failed at the sync of a file, and the manifest from before that.
func afterFailedFlush(file string) (_ *vfs.MemFS, manifest []byte) {
	var failing atomic.Bool
	memory := vfs.NewMem()
	db := must.Get(open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isSync(op) && strings.Contains(op.Path, file) && failing.Swap(false) {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	must.Do(db.Set([]byte("saved"), nil, pebble.Sync))
	manifest = must.Get(disk.ReadFile(memory, "db/MANIFEST-000001"))
	failing.Store(true)
	_, _ = db.Flush(), db.Close() // The disk has failed.
	return memory, manifest
}

func wantSaved(t *testing.T, fs vfs.FS) {
	t.Helper()
	db, err := open(fs)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, closer, err := db.Get([]byte("saved")); err != nil || closer.Close() != nil {
		t.Fatal(err)
	}
}

func TestARestartReliesOnNoEditOfTheManifestWhoseSyncFailed(t *testing.T) {
	memory, synced := afterFailedFlush("MANIFEST")
	wantSaved(t, memory)
	overwrite(memory, "db/MANIFEST-000001", synced)
	wantSaved(t, memory)
}

func TestARestartSealsNoTableWhoseSyncFailed(t *testing.T) {
	memory, _ := afterFailedFlush(".sst")
	orphan, cached := find(memory, ".sst")
	db := must.Get(open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && op.Path == orphan {
			return errorfs.ErrInjected
		}
		return nil
	}))))
	_ = db.Close() // The disk has failed again.
	overwrite(memory, orphan, make([]byte, len(cached)))
	wantSaved(t, memory)
}
