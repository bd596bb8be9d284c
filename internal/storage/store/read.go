package store

import (
	"bytes"
	"cmp"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/row"
)

var allSlots = ident.AllSlots()

// openAt opens a cursor on the snapshot's rows that start with the prefix, at the first.
func (s *Store) openAt(at tuple.Revision, prefix []byte) (*cursor, error) {
	c, err := s.open(selection{at: at, slots: &allSlots, prefix: prefix, snapshot: true})
	if err == nil {
		c.seek(prefix)
	}
	return c, err
}

// Lookup reads one relationship from its resource's slot, whether or not it has expired.
func (s *Store) Lookup(resourceType string, resource ident.ID, relation string, subject tuple.Subject, at tuple.Revision) (tuple.Payload, bool, error) {
	key := tuple.Key{Resource: tuple.Object{Type: resourceType}, Relation: relation, Subject: subject}
	c, err := s.openAt(at, row.AppendPosition(make([]byte, 0, 128), row.ByResource, resource, &key))
	if err != nil {
		return tuple.Payload{}, false, err
	}
	payload, found := c.payload(c.prefix)
	if err := c.close(); err != nil {
		return tuple.Payload{}, false, err
	}
	return payload, found, nil
}

// payload returns that of the next row, if it has the position.
func (c *cursor) payload(position row.Position) (tuple.Payload, bool) {
	if !c.nextWithin(position) {
		return tuple.Payload{}, false
	}
	_, payload, err := row.DecodeValue(c.value)
	return payload, !c.stop(err)
}

const admittedStep = 1 << 20

// BuildList makes a list from rows. So it serves any snapshot and plan, and probes too, at many times the cost of Layers.Get.
// Unless admit is nil, it is told the size so far after each admittedStep, and may end the read.
func (s *Store) BuildList(p *plan.Plan, name *list.Name, at tuple.Revision, admit func(sizeBytes int) error) (list.List, error) {
	builder := list.Builder{MaxBytes: s.layers.Load().maxListBytes}
	if name.Side == list.Probe {
		subject := tuple.Subject{Object: tuple.Object{Type: name.Kind.Subject.Name, ID: name.SubjectName}}
		payload, found, err := s.Lookup(name.Type.Name, name.ID, name.Kind.Relation.Name, subject, at)
		if found {
			builder.Add(list.Entry{Tag: name.Kind.Tag, ID: name.SubjectID, Payload: payload, Limit: 1})
		}
		return builder.Finish(), err
	}
	c, err := s.openAt(at, row.AppendAnchor(nil, name.Side.Rows(), name.Type.Name, name.ID))
	if err != nil {
		return nil, err
	}
	var entries entryReader
	var entry list.Entry
	for admitted := 0; c.next(); {
		if admit != nil && builder.AddedBytes() > admitted+admittedStep {
			admitted = builder.AddedBytes()
			if err := admit(admitted); err != nil {
				return nil, cmp.Or(c.close(), err)
			}
		}
		listed, err := entries.read(&entry, p, c.layers, c.position, c.value)
		// Most of a subject's rows are not in its list. They come in order of relation.
		if c.stop(err) || (name.Side == list.Subject && string(entries.Relation) > name.Type.LastHeld) {
			break
		}
		entry.Limit = name.Widening.Of(entry.Limit)
		if wantsMore := listed && builder.Add(entry); !wantsMore && !entries.wildcard {
			c.skip(entries.run)
		}
	}
	if builder.TooLong() {
		return nil, cmp.Or(c.close(), list.ErrTooLong)
	}
	return builder.Finish(), c.close()
}

// entryReader turns rows into the entries of lists. It looks up a kind once for each run.
type entryReader struct {
	row.Edge
	// run is the last row's position up to its peer.
	run      []byte
	wildcard bool
	kind     *plan.Kind
}

// read sets a row's entry, if a list holds it.
func (r *entryReader) read(into *list.Entry, p *plan.Plan, v *Layers, position row.Position, value []byte) (listed bool, _ error) {
	if err := r.Decode(position, value); err != nil {
		return false, err
	}
	run := position[:len(position)-len(r.PeerID)-1]
	if r.wildcard || string(r.PeerID) == tuple.Wildcard || !bytes.Equal(run, r.run) {
		// A deletion does not name its anchor.
		if r.wildcard = string(r.PeerID) == tuple.Wildcard; r.Side == row.BySubject {
			r.wildcard = row.AnchorOf(position) == ident.Of(&v.cluster, r.AnchorType, tuple.Wildcard)
		}
		r.run, r.kind = append(r.run[:0], run...), list.KindOf(p, &r.Edge, r.wildcard)
	}
	side := list.SideOf(r.Side)
	if !side.Holds(r.kind) {
		return false, nil
	}
	*into = list.Entry{Tag: r.kind.Tag, ID: ident.Of(&v.cluster, r.PeerType, r.PeerID), Payload: r.Payload, Limit: v.limits.Of(side, r.kind)}
	return true, nil
}
