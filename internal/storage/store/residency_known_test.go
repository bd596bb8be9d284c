package store

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestExpiredRelationshipsLeaveMemoryBeforeTheyLeaveTheHistory(t *testing.T) {
	knownbug.Expect(t, "expired-rows-stay-in-lists", "of lists that have expired", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const expiry, hour = tuple.Time(1_000_000), tuple.Time(3_600_000_000)
			s := must.Get(Open(Config{FS: vfs.NewMem(), Dir: "data", MergeRows: 1, ColumnBlocks: true}))
			defer func() { must.Do(s.Close()) }()
			ctx, cancel := context.WithCancel(t.Context())
			defer synctest.Wait()
			defer cancel()
			go func() { _ = s.Run(ctx) }()

			shares := make([]tuple.Update, 5000)
			for i := range shares {
				shares[i].Tuple = tuple.MustParse(fmt.Sprintf("doc:%d#viewer@user:%d", i, i))
				shares[i].Expires = expiry
			}
			s.Hold(ident.AllSlots(), ident.SlotSet{})
			must.Do(s.Apply([]change.Record{
				{Revision: 1, Body: change.Body{Kind: change.Genesis, Cluster: new(ident.Cluster)}},
				{Revision: 2, Body: change.Body{Kind: change.Schema, Text: "use expiration\ndefinition user {}\ndefinition doc { relation viewer: user with expiration }"}},
				{Revision: 3, Time: 1, Body: change.Body{Kind: change.Write, Updates: shares}},
			}))
			time.Sleep(time.Minute)
			liveBytes := s.ResidentBytes()
			if liveBytes == 0 {
				t.Fatal("no list was loaded")
			}
			must.Do(s.Apply([]change.Record{{Revision: 4, Time: expiry + hour, Body: change.Body{Kind: change.Tick}}}))
			if time.Sleep(time.Hour); s.ResidentBytes() > liveBytes/2 {
				t.Errorf("memory holds %d of the %d bytes of lists that have expired", s.ResidentBytes(), liveBytes)
			}
		})
	})
}
