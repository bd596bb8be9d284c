package store

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// loadDeltas reads back the edits that no base has, from the delta's rows, as far as they fit in the budget: the store may
// have been written with a far larger one. A shard that is left without them has its lists built from rows until it has
// been merged, which starts at once.
func (s *Store) loadDeltas() error {
	var room atomic.Int64
	room.Store(int64(overdueDebt*float64(s.DeltaBudget())) - int64(s.layers.Load().rows.Size(allSlots).MemoryBytes))
	var reading errgroup.Group
	reading.SetLimit(2 * runtime.GOMAXPROCS(0))
	loaded := new(Layers)
	loaded.resetDeltas()
	for shard := range shards {
		reading.Go(func() error {
			d := &loaded.deltas[shard]
			complete, err := s.loadDelta(d, shard, &room)
			if !complete {
				room.Add(int64(d.SizeBytes()))
				d.Table, d.since, d.resourcesSince = new(delta.Table), s.Applied(), s.Applied()
			}
			return err
		})
	}
	err := reading.Wait()
	s.headMu.Lock()
	defer s.headMu.Unlock()
	s.change(func(v *Layers) { v.deltas = loaded.deltas })
	return err
}

// loadDelta takes what it adds from the room. It reports false if that runs out, or if some rows are of a kind that the
// plan has dropped since: a base may still list what they remove.
func (s *Store) loadDelta(d *shardDelta, shard int, room *atomic.Int64) (complete bool, _ error) {
	v := s.layers.Load()
	var rows delta.Reader
	rows.Open(s.files, v.rows)
	defer rows.Close()
	var entries entryReader
	for slot := range slotsOfShard(shard).Intersect(v.rows.Occupied()).All() {
		if err := rows.Gather(delta.Selection{Slot: slot, After: v.stacks[slot].base, Through: delta.Everything}); err != nil {
			return false, err
		}
		before := d.SizeBytes()
		complete, err := d.addRows(&rows, &entries, v)
		left := room.Add(int64(before - d.SizeBytes()))
		if !complete || (left < 0 && d.SizeBytes() > before) {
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
		e.Remove = len(r.Value) == 0
		if row.Side(r.Position[0]) == row.BySubject {
			e.Key = list.SubjectKey(e.Key)
		}
		listed, err := entries.read(&e.Entry, v.plan, v, r.Position, r.Value)
		if err != nil || entries.kind == nil {
			return false, err
		}
		d.written[entries.kind.Tag] = max(d.written[entries.kind.Tag], r.Revision)
		if listed {
			d.Add(&e)
		}
	}
	return true, nil
}
