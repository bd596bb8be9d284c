package storefault

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
)

func createAndRemove(fs vfs.FS, name string) {
	must.Do(must.Get(fs.Create(name, vfs.WriteCategoryUnspecified)).Close())
	must.Do(fs.Remove(name))
}

func quarry(fs vfs.FS, ended chan<- bool) {
	createAndRemove(fs, "quarry")
	ended <- true
}

func TestATrapHoldsItsWorkAndNoOther(t *testing.T) {
	trap := Trap(filepath.Join(t.TempDir(), "trap"))
	synctest.Test(t, func(t *testing.T) {
		fs, ended := trap.On(vfs.NewMem()), make(chan bool, 1)
		springs := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
			defer cancel()
			return trap.Await(ctx)
		}
		must.Do(trap.Set("storefault.quarry"))
		if createAndRemove(fs, "other"); springs() {
			t.Error("other work sprang it")
		}
		go quarry(fs, ended)
		if time.Sleep(time.Second); !springs() || len(ended) > 0 {
			t.Error("the work got away")
		}
		createAndRemove(fs, "other")
		must.Do(trap.Clear())
		<-ended
	})
}
