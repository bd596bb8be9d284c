package replica

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/store"
)

func TestContextsThatWaitForTheDiskAreBoundedInBytes(t *testing.T) {
	const deltaBytes, contextBytes = 16 << 20, 16 << 10
	synctest.Test(t, func(t *testing.T) {
		s := must.Get(store.Open(store.Config{FS: vfs.NewMem(), Dir: "data", DeltaBytes: deltaBytes, ColumnBlocks: true}))
		defer func() { must.Do(s.Close()) }()
		stalled := must.Get(newDisk(s, new(router), slog.New(slog.DiscardHandler)))
		var update tuple.Update
		update.Caveat, update.Context = "listed", strings.Repeat("x", contextBytes)
		write := []change.Record{{Body: change.Body{Kind: change.Write, Updates: []tuple.Update{update}}}}

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		waitingBytes := 0
		for stalled.enqueue(ctx, write, stalled.weigh(write)) == nil {
			waitingBytes += contextBytes
		}
		if waitingBytes < deltaBytes/2 || waitingBytes > deltaBytes {
			t.Errorf("%d MiB of contexts wait, beside a budget of %d", waitingBytes>>20, deltaBytes>>20)
		}
	})
}
