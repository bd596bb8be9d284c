package resident

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"quillhouse.example/pemba/internal/lab/randomcase"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
)

// Checks at recent snapshots fill and read a few cells, which many documents share, while the log edits and imports.
func TestAHotListIsTheListAtTheReadersSnapshot(t *testing.T) {
	const docs, users, cells = 6, 2 * hotEntries, 4
	type moment struct {
		*View
		lists [docs]list.List
	}
	f, random, hits := followWithin(t, 1<<20), rand.New(rand.NewPCG(1, 2)), 0
	history, by := []moment{{View: f.tick()}}, new(randomcase.Numbering)
	var s NumberedSource
	for step := range 3000 {
		if step%500 == 0 {
			by = &randomcase.Numbering{First: uint32(step), Lacks: users}
			f.Number(by)
			hot := f.state.Load().hot.Load()
			hot.cells = hot.cells[:cells]
		}
		next, doc, imports := history[len(history)-1], random.IntN(docs), random.IntN(30) == 0
		text := fmt.Sprintf("doc:%d#banned@user:%d", doc, random.IntN(users))
		update := tuple.Update{Tuple: tuple.MustParse(text), Delete: !imports && random.IntN(5) < 3}
		if imports {
			next.View = f.commit(f.recordOf(text))
		} else {
			next.View = f.write(text, update.Delete)
		}
		change, _ := list.ChangeOf(&update, next.Plan, &f.cluster)
		key, edit := change.Edit(list.Resource, list.DefaultLimits)
		next.lists[doc] = list.Apply(nil, next.lists[doc], []list.Edit{edit})
		next.Adopt(Reading{Key: key, List: next.lists[doc], From: next.Revision, Through: next.Revision})
		history = append(history, next)
		for range 10 {
			at, doc := history[max(len(history)-1-random.IntN(4), 0)], random.IntN(docs)
			s.Reset(at.View, by)
			got, ok := s.Stored(list.RefOf(list.Resource, at.Plan.Type("doc"), f.id("doc", fmt.Sprint(doc))))
			if got.IsNumbered() {
				got, hits = list.Stored(list.Numbered(got).AppendList(nil, by)), hits+1
			}
			if ok && !bytes.Equal(got, at.lists[doc]) {
				t.Fatalf("in step %d, doc:%d has the wrong list at revision %d", step, doc, at.Revision)
			}
		}
	}
	if hits < 1000 {
		t.Errorf("only %d lists were hot", hits)
	}
}

// Each revision edits one of two resources, and gives it a list that spells the revision.
func TestAHotCellIsExactWhileOthersFillAndEditIt(t *testing.T) {
	const revisions = 20_000
	listAt := func(resource, revision uint64) (l list.Numbered) {
		revision -= (revision + resource) % 2
		for range 1 + revision%hotEntries {
			l = l.Append(128, uint32(revision))
		}
		return l
	}
	var cell hotCell
	var head atomic.Uint64
	var checks sync.WaitGroup
	head.Store(2)
	for check := range uint64(3) {
		checks.Go(func() {
			for at := head.Load(); at < revisions; at = head.Load() {
				id, want := ident.ID{Lo: check % 2}, listAt(check%2, at)
				if got, ok := cell.appendList(nil, id, 1, tuple.Revision(at)); ok && !bytes.Equal(got, want) {
					t.Errorf("at revision %d the list is %x, want %x", at, got, want)
					return
				}
				runtime.Gosched()
				cell.fill(id, want, tuple.Revision(at))
			}
		})
	}
	for next := head.Load() + 1; next <= revisions; next++ {
		cell.edit(ident.ID{Lo: next % 2}, tuple.Revision(next))
		head.Store(next)
		runtime.Gosched()
	}
	checks.Wait()
}

// Lists with IDs are numbered together at the end of their batch. Some are too long, or name a user who has no number.
func TestListsThatAreNumberedTogetherEachGetTheirOwnNumbers(t *testing.T) {
	const docs, users = 40, 3 * hotEntries
	f, random, by := followWithin(t, 64<<20), rand.New(rand.NewPCG(3, 4)), &randomcase.Numbering{First: 1, Lacks: users}
	f.tick()
	f.Number(by)
	var lists [docs]list.List
	at := f.tick()
	for doc := range lists {
		for range 1 + random.IntN(hotEntries+4) {
			text := fmt.Sprintf("doc:%d#banned@user:%d", doc, random.IntN(users))
			at = f.write(text, false)
			change, _ := list.ChangeOf(&tuple.Update{Tuple: tuple.MustParse(text)}, at.Plan, &f.cluster)
			_, edit := change.Edit(list.Resource, list.DefaultLimits)
			lists[doc] = list.Apply(nil, lists[doc], []list.Edit{edit})
		}
		at.Adopt(Reading{Key: f.id("doc", fmt.Sprint(doc)), List: lists[doc], From: at.Revision, Through: at.Revision})
	}
	var s NumberedSource
	hits := 0
	for range 30 {
		s.Reset(at, by)
		for _, doc := range random.Perm(docs) {
			got, ok := s.Stored(list.RefOf(list.Resource, at.Plan.Type("doc"), f.id("doc", fmt.Sprint(doc))))
			if got.IsNumbered() {
				got, hits = list.Stored(list.Numbered(got).AppendList(nil, by)), hits+1
			}
			if !ok || !bytes.Equal(got, lists[doc]) {
				t.Fatalf("doc:%d has the list %x, want %x", doc, got, lists[doc])
			}
		}
		s.Release()
	}
	if hits < 5*docs {
		t.Errorf("only %d lists were hot", hits)
	}
}
