package skeleton_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

func separateFolders(count int) (rows []string) {
	for i := range count {
		rows = append(rows, fmt.Sprintf("folder:inner%d#parent@folder:outer%[1]d", i))
	}
	return rows
}

func TestExpiredLinksDoNotHaveTheSkeletonReadAgainAndAgain(t *testing.T) {
	inOffice(t, 1<<22, func(w *world) {
		rows := testcluster.Touch(separateFolders(3000)...)
		for i := range rows {
			rows[i].Expires = tuple.TimeOf(time.Now().Add(time.Second))
		}
		w.write(rows)
		idle := func() int32 {
			for range 30 {
				time.Sleep(time.Minute)
				w.write(nil)
			}
			return w.fills.Load()
		}
		if settled := idle(); idle() != settled {
			t.Errorf("it is still being read: %+v", w.State())
		}
		w.expect(w.head, anaViews, "yes", true)
	})
}

// folderCounter is a Counter of a cell that has some links between folders, and nothing else.
type folderCounter struct{ links atomic.Int64 }

func (*folderCounter) Routes() *replica.Routes { return new(replica.Routes) }

func (*folderCounter) BoundEdges(*plan.Type) (replica.EdgeCount, bool) {
	return replica.EdgeCount{}, false
}

func (c *folderCounter) SampleEdges(_ context.Context, q replica.EdgeQuery) (count replica.EdgeCount, _ error) {
	if links := int(c.links.Load()); q.Kinds[0].Relation.Type.Name == "folder" {
		count = replica.EdgeCount{Objects: 2 * links, Edges: links}
	}
	return count, nil
}

func TestATypeThatWasLeftOutComesBackOnlyOnceItHasShrunk(t *testing.T) {
	const folders = 30_000
	for _, counted := range []int64{folders, folders / 10} { // With the second, only reading shows that they do not fit.
		synctest.Test(t, func(t *testing.T) {
			w, counter := newSavingWorld(t), new(folderCounter)
			w.openOffice()
			w.stop()
			w.config.MaxBytes, w.config.Counter = 1<<20, counter
			w.write(testcluster.Touch(separateFolders(folders)...))
			counter.links.Store(counted)
			w.start()
			time.Sleep(10 * time.Second)
			fills := w.fills.Load()
			w.restart()
			if time.Sleep(5 * time.Minute); w.State().Omitted != 1 || w.fills.Load() != fills {
				t.Fatalf("after %d more fills the skeleton is %+v", w.fills.Load()-fills, w.State())
			}
			w.write(testcluster.Delete(separateFolders(folders)...))
			counter.links.Store(0)
			time.Sleep(time.Minute)
			w.expectWithSubjects(w.head, anaViews, "yes")
		})
	}
}
