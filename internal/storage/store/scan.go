package store

import (
	"bytes"
	"cmp"
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
)

// siftedRowsPerPace is lower than rowsPerPace, since a sieve may pass over several blocks between two rows.
const siftedRowsPerPace = 8

// scanSide returns the side that a scan reads, and as much of its anchor as the filter fixes.
func scanSide(f tuple.Filter) (row.Side, tuple.Object) {
	resource := tuple.Object{Type: f.ResourceType, ID: f.ResourceID}
	switch {
	case f.ResourceType != "" && f.ResourceID != "":
		return row.ByResource, resource
	case f.SubjectType != "" && f.SubjectID != "":
		return row.BySubject, tuple.Object{Type: f.SubjectType, ID: f.SubjectID}
	default:
		return row.ByResource, tuple.Object{Type: f.ResourceType}
	}
}

// ScanSlot returns the one slot that Scan reads for the filter, or false if it reads them all.
func ScanSlot(cluster *ident.Cluster, f tuple.Filter) (ident.Slot, bool) {
	_, anchor := scanSide(f)
	return cluster.Of(anchor).Slot(), anchor.ID != ""
}

// ScanPosition returns the position at which Scan, given the filter, visits the relationship.
func ScanPosition(cluster *ident.Cluster, f tuple.Filter, k tuple.Key) row.Position {
	side, _ := scanSide(f)
	anchor, _ := side.Ends(&k)
	return row.AppendPosition(nil, side, cluster.Of(*anchor), &k)
}

// scanStart returns the longest key that the position of everything that the filter selects starts with.
func scanStart(cluster *ident.Cluster, f tuple.Filter) []byte {
	side, anchor := scanSide(f)
	switch {
	case anchor.Type == "":
		return []byte{byte(side)}
	case anchor.ID == "":
		return row.AppendTable(nil, side, anchor.Type)
	}
	start := row.AppendAnchor(nil, side, anchor.Type, cluster.Of(anchor))
	peerType, peerID := f.SubjectType, f.SubjectID
	if side == row.BySubject {
		peerType, peerID = f.ResourceType, f.ResourceID
	}
	if f.Relation == "" {
		return start
	}
	if start = row.AppendName(start, f.Relation); peerType == "" {
		return start
	}
	if start = row.AppendName(start, peerType); !f.HasSubjectRelation {
		return start
	}
	if start = row.AppendName(start, f.SubjectRelation); peerID == "" {
		return start
	}
	return row.AppendName(start, peerID)
}

// Scan visits, in order of position, the relationships that match the filter, lie in the slots and come
// after the given position, until visit returns false. Expired ones are included. A position is valid
// only during its visit, and only with the same filter; an empty one is the start.
func (s *Store) Scan(ctx context.Context, f tuple.Filter, slots ident.SlotSet, at tuple.Revision, after row.Position, visit func(row.Position, tuple.Tuple) bool) error {
	var t tuple.Tuple
	sieve := sieveOf(f)
	if sieve != nil && sieve.NamePrefix != "" {
		defer pause.Wake(s.prefixSought)
	}
	return s.examine(ctx, f, selection{at: at, slots: &slots, sieve: sieve}, after, func(c *cursor, e *row.Edge) bool {
		if !mayMatch(e, &f) {
			c.passMismatches(e, &f)
			return true
		}
		e.Overwrite(&t)
		return !f.Matches(t.Key) || visit(c.position, t)
	})
}

// sieveOf returns nil for a filter that reads one anchor, or selects every row that it reads.
func sieveOf(f tuple.Filter) *segment.Sieve {
	if _, anchor := scanSide(f); anchor.ID != "" || f == (tuple.Filter{ResourceType: f.ResourceType}) {
		return nil
	}
	selected := f // Only this copy goes to the heap.
	return &segment.Sieve{Tables: scanStart(nil, f), NamePrefix: cmp.Or(f.ResourceID, f.ResourceIDPrefix), Run: func(e *row.Edge) bool {
		return selectsRun(e, &selected)
	}}
}

// examine visits the selection's rows in the range that holds a filter's matches, until visit returns false.
func (s *Store) examine(ctx context.Context, f tuple.Filter, sel selection, after row.Position, visit func(*cursor, *row.Edge) bool) error {
	start := scanStart(&s.head.Load().Cluster, f)
	from := start
	if len(after) > 0 && bytes.Compare(after, start) >= 0 {
		if !bytes.HasPrefix(after, start) {
			return nil
		}
		from = row.Past(bytes.Clone(after))
	}
	step := pace.Pacer(ctx)
	step()
	rowsPerStep := rowsPerPace
	if sel.sieve != nil {
		rowsPerStep = siftedRowsPerPace
	}
	sel.prefix, sel.snapshot, sel.pace = start, true, step
	c, err := s.open(sel)
	if err != nil {
		return err
	}
	var e row.Edge
	c.seek(from)
	for examined := 1; ctx.Err() == nil && c.next() && !c.stop(e.Decode(c.position, c.value)); examined++ {
		if examined%rowsPerStep == 0 {
			step()
		}
		if !visit(c, &e) {
			break
		}
	}
	return cmp.Or(c.close(), ctx.Err())
}

// mayMatch rules out most of what a filter does not select, before anything is allocated for it.
func mayMatch(e *row.Edge, f *tuple.Filter) bool {
	resourceID, subjectID := e.AnchorID, e.PeerID
	if e.Side == row.BySubject {
		resourceID, subjectID = e.PeerID, e.AnchorID
	}
	return selectsRun(e, f) && row.HasPrefix(resourceID, f.ResourceIDPrefix) && allows(f.ResourceID, resourceID) && allows(f.SubjectID, subjectID)
}

func selectsRun(e *row.Edge, f *tuple.Filter) bool {
	peerType := f.SubjectType
	if e.Side == row.BySubject {
		peerType = f.ResourceType
	}
	allowsUserset := !f.HasSubjectRelation || f.SubjectRelation == string(e.SubjectRelation)
	return allows(f.Relation, e.Relation) && allows(peerType, e.PeerType) && allowsUserset
}

func allows(field string, name []byte) bool { return field == "" || field == string(name) }

// passMismatches goes on from a row that a filter does not select: to the first of its run that may be selected, or else past the run.
func (c *cursor) passMismatches(e *row.Edge, f *tuple.Filter) {
	run, leastPeer := c.position[:len(c.position)-len(e.PeerID)-1], f.SubjectID
	if e.Side == row.BySubject {
		leastPeer = cmp.Or(f.ResourceID, f.ResourceIDPrefix)
	}
	switch {
	case !selectsRun(e, f):
		c.skip(run)
	case leastPeer == "": // Its anchor is not selected, and a sieve passes over those.
	case string(e.PeerID) < leastPeer:
		c.target = append(append(c.target[:0], run...), leastPeer...)
		c.passTo(c.target)
	default:
		c.skip(run)
	}
}
