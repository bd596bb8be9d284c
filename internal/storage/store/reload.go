package store

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// A store that opens makes its edits again from the delta's rows, as far as they fit in its budget: it may have been
// written with a far larger one. A shard that is left without them has its lists made from rows until it has been
// merged, which starts at once.

// loadDeltas reads back the edits that no base has.
func (s *Store) loadDeltas() error {
	v := s.layers.Load()
	var room atomic.Int64
	room.Store(int64(overdueDebt*float64(s.deltaBudget())) - int64(v.rows.Size(allSlots).MemoryBytes))
	var reading errgroup.Group
	reading.SetLimit(2 * runtime.GOMAXPROCS(0))
	var loaded [shards]shardDelta
	for shard := range shards {
		reading.Go(func() error {
			d := &loaded[shard]
			*d = shardDelta{Table: new(delta.Table), written: map[plan.Tag]tuple.Revision{}}
			complete, err := s.loadDelta(d, shard, &room)
			if !complete {
				room.Add(int64(d.SizeBytes()))
				d.Table, d.since = new(delta.Table), s.Applied()
			}
			return err
		})
	}
	err := reading.Wait()
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.change(func(v *Layers) { v.deltas = loaded })
	return err
}

// loadDelta takes what it adds from the room. It reports false if that runs out, or if some rows are of a kind
// that the plan has dropped since: a base may still list what they remove.
func (s *Store) loadDelta(d *shardDelta, shard int, room *atomic.Int64) (complete bool, _ error) {
	v, slots := s.layers.Load(), slotsOfShard(shard)
	var rows delta.Reader
	rows.Open(s.files, v.rows)
	defer rows.Close()
	// Many shards are read at once.
	if size := v.rows.Size(slots); size.Rows > 0 && size.FileBytes <= s.deltaBudget()/runtime.GOMAXPROCS(0)/2 {
		if err := rows.Preload(slots, func() {}); err != nil {
			return false, err
		}
	}
	var entries entryReader
	for slot := range slots.Intersect(v.rows.Occupied()).All() {
		if err := rows.Gather(delta.Selection{Slot: slot, After: v.stacks[slot].base, Through: delta.Everything}); err != nil {
			return false, err
		}
		before := d.SizeBytes()
		complete, err := d.addRows(&rows, &entries, v)
		if left := room.Add(int64(before - d.SizeBytes())); !complete || left < 0 {
			return false, err
		}
	}
	return true, nil
}

// addRows adds the edits of the rows that have been gathered. It reports false at one whose kind the plan lacks.
func (d *shardDelta) addRows(rows *delta.Reader, entries *entryReader, v *Layers) (complete bool, _ error) {
	for i := range rows.Len() {
		r := rows.Row(i)
		e := delta.Edit{Key: row.AnchorOf(r.Position), Revision: r.Revision}
		if e.Remove = len(r.Value) == 0; row.Side(r.Position[0]) == row.BySubject {
			e.Key = list.SubjectKey(e.Key)
		}
		listed, err := entries.read(&e.Entry, v.plan, v, r.Position, r.Value)
		if err != nil || entries.kind == nil {
			return false, err
		}
		if d.written[entries.kind.Tag] = max(d.written[entries.kind.Tag], r.Revision); listed {
			d.Add(&e)
		}
	}
	return true, nil
}
