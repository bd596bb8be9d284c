package halo

import (
	"context"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	// So many batches are on their way at once, since each waits for its slowest owner. Together they take about a part in
	// batchShare of the halo's memory, which the table leaves them and the marks of a sweep.
	batchesAtOnce, batchShare = 6, 32
	// readingBytes is about what a reading takes, with its request and its reply.
	readingBytes          = 160
	leastBatch, mostBatch = 1 << 13, 1 << 16
	// sliceLists is the most that are adopted at once under the lock that the log needs.
	sliceLists = 64
	// One list may take a part in listShare of the halo, within these bounds.
	listShare                     = 256
	leastListBytes, mostListBytes = 16 << 10, 4 << 20
	// A survey ends after so many levels of under fewLists, since the log may never cease to lead to more.
	smallLevels, fewLists = 64, 512
)

func (h *Halo) maxListBytes() int {
	return min(max(h.scope.MaxBytes/listShare, leastListBytes), mostListBytes)
}

// level is one pass through a table for the objects that are wanted. The halo's lock guards it.
type level struct {
	*Halo
	table *table
	// next is the index of the bucket to go on from.
	next int
	// failed holds the slots whose owners have not answered during this survey, and that are passed over.
	failed ident.SlotSet
}

// batch is some wanted objects, in the order of their buckets.
type batch struct {
	at           *replica.Snapshot
	readings     []Reading
	maxListBytes int
}

// readLevels reads in breadth, so that the farthest lists are left out if room is short. It reports whether every owner
// has answered. After a tick it stops early, since the scope may have changed.
func (h *Halo) readLevels(ctx context.Context, t *table) (answered, stoppedEarly bool) {
	l, began := &level{Halo: h, table: t}, time.Now()
	for small := 0; small < smallLevels && ctx.Err() == nil; {
		switch asked := l.read(ctx); {
		case asked == 0:
			return l.failed.Empty(), false
		case asked < fewLists:
			small++
		case time.Since(began) > tick && l.failed.Empty():
			return true, true
		}
	}
	return l.failed.Empty(), false
}

// read does all its work on the table in one goroutine. Several would wait for the lock, and lose what they had prefetched.
func (l *level) read(ctx context.Context) (asked int) {
	answered, underWay := make(chan batch, batchesAtOnce), 0
	for l.next = 0; l.next >= 0 && ctx.Err() == nil; {
		if b := l.collect(); len(b.readings) > 0 {
			asked, underWay = asked+len(b.readings), underWay+1
			go func() {
				l.config.Source.Read(ctx, b.at, b.readings, b.maxListBytes)
				answered <- b
			}()
		}
		if underWay == batchesAtOnce {
			l.adopt(<-answered)
			underWay--
		}
	}
	for range underWay {
		l.adopt(<-answered)
	}
	return asked
}

// collect returns the next batch. It lets the log in between buckets.
func (l *level) collect() (b batch) {
	var most int
	var types [typeCodes]*plan.Type
	l.locked(func() {
		b.at, b.maxListBytes = l.head, l.maxListBytes()
		most = min(max(l.scope.MaxBytes/(batchShare*batchesAtOnce*readingBytes), leastBatch), mostBatch)
		for _, name := range l.scope.Types {
			if of := b.at.Plan.Type(name); of != nil && of.Inner {
				types[l.table.codeOf(of)] = of
			}
		}
	})
	for l.next >= 0 && len(b.readings) < most {
		l.locked(func() { b.readings = l.appendWanted(b.readings, &types) })
	}
	return b
}

// appendWanted appends the wanted objects of the next bucket that has any.
func (l *level) appendWanted(readings []Reading, types *[typeCodes]*plan.Type) []Reading {
	t := l.table
	index := t.wanting.next(l.next)
	if index < 0 || t.isFull() {
		l.next, t.cut = -1, t.cut || index >= 0
		return readings
	}
	l.next = index + 1
	t.wanting.remove(index)
	b := t.bucket(index)
	for position := range b.count {
		f := b.form(position)
		if f == 0 || f.state() != wanted || types[f.code()] == nil {
			continue
		}
		if id := b.id(numberOf(index, position)); l.failed.Has(id.Slot()) {
			t.wanting.add(index)
		} else {
			readings = append(readings, Reading{Type: types[f.code()], ID: id})
		}
	}
	return readings
}

func (l *level) adopt(b batch) {
	pace := func() {}
	if len(b.readings) >= fewLists { // Checks take more rounds until the few that the log leads to have come.
		pace = l.config.Healer()
	}
	var named []ident.ID
	for some := range slices.Chunk(b.readings, sliceLists) {
		named = named[:0]
		for i := range some {
			named = appendIDs(append(named, some[i].ID), some[i].List)
			cell, _ := l.stamps.cell(some[i].ID.Lo)
			prefetch.One(cell)
		}
		l.table.prefetch(named)
		l.locked(func() {
			for len(some) > 0 {
				index, count := l.table.indexOf(some[0].ID.Lo), 1
				for count < len(some) && l.table.indexOf(some[count].ID.Lo) == index {
					count++
				}
				l.adoptInto(index, some[:count], b.at)
				some = some[count:]
			}
		})
		pace()
	}
	l.config.Source.Reserve(l.State().Bytes)
}

// appendIDs appends the first few hundred of each of a list's runs.
func appendIDs(ids []ident.ID, l list.List) []ident.ID {
	for len(l) > 0 {
		var run list.Run
		run, l = l.Next()
		for i := range min(run.Len(), sliceEdges) {
			ids = append(ids, run.ID(i))
		}
	}
	return ids
}

// adoptInto gives one bucket its lists. One that the log may have changed on its way stays wanted.
func (l *level) adoptInto(index int, readings []Reading, at *replica.Snapshot) {
	type adoption struct {
		number
		kept       bool
		start, end int
	}
	var room [64]adoption
	t, adoptions, lists := l.table, room[:0], l.packed[:0]
	for i := range readings {
		r := &readings[i]
		n, b, found := t.find(r.ID)
		isCurrent := at.Plan == l.head.Plan && !l.hasChanged(list.Shorten(r.ID), at.Revision)
		switch {
		case !found || b.form(n.position()).state() != wanted:
		case r.Outcome == Failed:
			l.failed.Add(r.ID.Slot())
			l.unanswered.Add(r.ID.Slot())
			t.wanting.add(index)
		case r.Outcome == Postponed || !isCurrent:
			t.wanting.add(index)
		case r.Outcome == TooLong || r.List.HasOverflowed(): // That mark would outlast the relationships.
			adoptions = append(adoptions, adoption{number: n})
		default:
			l.stamps.raise(list.Shorten(r.ID), r.From) // A merge changes a list too, by leaving out what has expired.
			start := len(lists)
			lists = t.pack(lists, r.List, at.Plan)
			adoptions = append(adoptions, adoption{n, true, start, len(lists)})
			l.counts.Read++
			l.noteAnswer(r.ID.Slot())
		}
	}
	r := t.rewrite(index)
	for _, a := range adoptions {
		if a.kept {
			r.set(a.number, lists[a.start:a.end])
		} else {
			r.unset(a.number, dormant)
		}
	}
	r.commit()
	if cap(lists) <= maxListBytes {
		l.packed = lists
	}
}
