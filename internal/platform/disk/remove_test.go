package disk

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestARemovalThatFailsIsAFailureOfTheDiskUnlessTheFileHasGone(t *testing.T) {
	fs := freezingFS{FS: vfs.NewMem(), guard: NewGuard()}
	if fs.Remove("gone") == nil || fs.guard.Err() != nil {
		t.Fatalf("a missing file must fail only its removal, and the guard has %v", fs.guard.Err())
	}
	if err := fs.MkdirAll("any", 0o700); err != nil {
		t.Fatal(err)
	}
	fs.FS = errorfs.Wrap(fs.FS, errorfs.ErrInjected)
	if fs.Remove("any") == nil || !errors.Is(fs.guard.Err(), errorfs.ErrInjected) {
		t.Fatalf("after a failed removal, the guard has %v", fs.guard.Err())
	}
}
