package store

import (
	"fmt"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/prefetch"
	"quillhouse.example/pemba/internal/storage/delta"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

// Hold says which slots are whole, and which get every new record while their past is copied. Only whole slots
// are read as lists, or merged.
func (s *Store) Hold(whole, filling ident.SlotSet) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	if v := s.layers.Load(); v.whole != whole || v.filling != filling {
		s.change(func(v *Layers) { v.whole, v.filling = whole, filling })
	}
}

// Advanced returns the revision of the last record that Advance was given.
func (s *Store) Advanced() tuple.Revision {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	return s.advanced
}

func (v *Layers) held() ident.SlotSet { return v.whole.Union(v.filling) }

// following drops the records up to a revision, and checks that the rest continue from it.
func following(revision tuple.Revision, records []change.Record) ([]change.Record, error) {
	for len(records) > 0 && records[0].Revision <= revision {
		records = records[1:]
	}
	for i := range records {
		if revision++; records[i].Revision != revision {
			return nil, fmt.Errorf("the store needs revision %d next, and was given %d", revision, records[i].Revision)
		}
	}
	return records, nil
}

// Advance adds records to the delta, and shows them to the readers of Layers. It touches no disk, so a slow one delays no check. The records
// must continue from the last that it was given; any that it has had are ignored. Apply must follow.
func (s *Store) Advance(records []change.Record) error {
	_, err := s.Follow(records)
	return err
}

// Follow is Advance, and returns the records that were new, resolved. They last until a call that has newer ones.
func (s *Store) Follow(records []change.Record) ([]list.Resolved, error) {
	s.headMu.Lock()
	defer s.headMu.Unlock()
	records, err := following(s.advanced, records)
	updates := 0
	for i := range records {
		updates += len(records[i].Updates)
	}
	resolved, room := s.resolving.Take(len(records), updates)
	for i := 0; i < len(records) && err == nil; i++ {
		v, record := s.layers.Load(), &records[i]
		if record.Kind != change.Write && record.Kind != change.Tick {
			s.noted.addTo(v) // They belong to the layers before the record.
		}
		resolved[i], room = list.Resolve(record, v.plan, &v.cluster, room), room[len(record.Updates):]
		switch record.Kind {
		case change.Genesis:
			s.change(func(v *Layers) { v.cluster = *record.Cluster })
		case change.Write:
			s.note(v, &resolved[i])
		case change.Schema:
			err = s.replan(record)
		case change.Import:
			err = s.link(record)
		case change.Tick, change.Placement:
		}
		if err == nil {
			s.advanced = records[i].Revision
		}
	}
	s.noted.addTo(s.layers.Load())
	return resolved, err
}

// noted holds the rows and the edits of a few changes. They are added together, so that their waits for memory overlap.
type noted struct {
	rows []delta.Row
	// bytes has the rows' positions and values.
	bytes []byte
	edits []delta.Edit
	burst prefetch.Burst
}

// notedRows are enough for that. The memory for them is kept unless some are very long.
const notedRows, keptNotedBytes = 32, 64 << 10

// note has a write's rows and edits added to the delta, by noted.addTo at the latest. The caller holds headMu.
func (s *Store) note(v *Layers, record *list.Resolved) {
	for i := range record.Changes {
		c := &record.Changes[i]
		for side, anchor := range [...]ident.ID{list.Resource: c.ResourceID, list.Subject: c.SubjectID} {
			if slot := anchor.Slot(); v.whole.Has(slot) || v.filling.Has(slot) {
				s.noted.add(c, list.Side(side), anchor, record.Revision)
				if c.Kind != nil {
					s.written.note(c.Kind, shardOf(slot), record.Revision)
				}
			}
		}
		if len(s.noted.rows) >= notedRows-1 {
			s.noted.addTo(v)
		}
	}
}

func (n *noted) add(c *list.Change, side list.Side, anchor ident.ID, revision tuple.Revision) {
	start := len(n.bytes)
	n.bytes = row.AppendPosition(n.bytes, side.Rows(), anchor, &c.Key)
	end := len(n.bytes)
	if !c.Delete {
		n.bytes = row.AppendValue(n.bytes, side.Rows(), &c.Tuple)
	}
	n.rows = append(n.rows, delta.Row{Revision: revision, Position: n.bytes[start:end], Value: n.bytes[end:]})
	if side.Holds(c.Kind) {
		n.edits = append(n.edits, delta.Edit{Revision: revision})
		e := &n.edits[len(n.edits)-1]
		e.Key, e.ID = c.Ends(side)
		e.Tag, e.Payload, e.Remove = c.Kind.Tag, c.Payload, c.Delete
	}
}

// addTo adds all to the delta.
func (n *noted) addTo(v *Layers) {
	tableOf := func(e *delta.Edit) *delta.Table { return v.deltas[shardOf(e.Key.Slot())].Table }
	for i := range n.edits {
		n.burst = tableOf(&n.edits[i]).AppendIndex(n.burst, n.edits[i].Key)
	}
	n.burst = n.burst.Start()
	v.rows.Add(n.rows...)
	for i := range n.edits {
		n.burst = tableOf(&n.edits[i]).AppendNewest(n.burst, n.edits[i].Key)
	}
	n.burst = n.burst.Start()
	for i := range n.edits {
		tableOf(&n.edits[i]).Add(&n.edits[i])
	}
	if n.rows, n.bytes, n.edits = n.rows[:0], n.bytes[:0], n.edits[:0]; cap(n.bytes) > keptNotedBytes {
		*n = noted{}
	}
}

// lastWrites has what shardDelta.written has yet to be told, by the indexes of the present plan's kinds. Setting those maps
// for each row would be a tenth of following the log.
type lastWrites [][shards]tuple.Revision

func (w *lastWrites) note(kind *plan.Kind, shard int, revision tuple.Revision) {
	if more := int(kind.Index) + 1 - len(*w); more > 0 {
		*w = append(*w, make(lastWrites, more)...)
	}
	(*w)[kind.Index][shard] = revision
}

// moveTo must precede a change of the plan.
func (w *lastWrites) moveTo(v *Layers) {
	for index := range *w {
		for shard, revision := range &(*w)[index] {
			if revision != 0 {
				v.deltas[shard].written[v.plan.Kinds[index].Tag] = revision
			}
		}
	}
	*w = nil
}

// replan follows a change of schema. If it moves a kind to another list, or gives its tag to another, even after it was
// absent for a while, the deltas' edits are wrong. Lists are then built from rows wherever the bases lack those, until a merge.
func (s *Store) replan(record *change.Record) error {
	p, err := s.compile(record.Revision, record.Text)
	if err != nil {
		return err
	}
	s.change(func(v *Layers) {
		s.written.moveTo(v)
		v.earlier = v.earlier.With(v.plan)
		for _, tag := range v.earlier.Moved(p) {
			for shard := range v.deltas {
				d := &v.deltas[shard]
				d.since = max(d.since, d.written[tag])
			}
		}
		for _, tag := range v.earlier.MovedInResources(p) {
			for shard := range v.deltas {
				d := &v.deltas[shard]
				d.resourcesSince = max(d.resourcesSince, d.written[tag])
			}
		}
		v.plan, v.schemaRevision = p, record.Revision
		v.rebind()
	})
	return nil
}

// editsPerPace are copied in some tens of microseconds.
const editsPerPace = 256

// trimDeltas prepares a delta without the rows and edits that are obsolete, and returns the change that puts them in place.
// Nearly all the copying is done before that change, which holds up the log.
func (s *Store) trimDeltas(slots ident.SlotSet, through tuple.Revision, pace func()) func(*Layers) {
	var old, trimmed [shards]*delta.Table
	var copied [shards]int
	catchUp := func(shard int, pace func()) {
		for e := range old[shard].From(copied[shard]) {
			if copied[shard]++; e.Revision > through || !slots.Has(e.Key.Slot()) {
				trimmed[shard].Add(e)
			}
			if copied[shard]%editsPerPace == 0 {
				pace()
			}
		}
	}
	for shard, d := range s.layers.Load().deltas {
		if !slots.Intersect(slotsOfShard(shard)).Empty() {
			old[shard], trimmed[shard] = d.Table, new(delta.Table)
			catchUp(shard, pace)
		}
	}
	return func(v *Layers) {
		v.rows = v.rows.Without(slots, through)
		for shard := range v.deltas {
			if v.deltas[shard].Table == old[shard] {
				catchUp(shard, func() {})
				v.deltas[shard].Table = trimmed[shard]
			}
		}
	}
}
