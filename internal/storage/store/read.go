package store

import (
	"bytes"
	"cmp"
	"context"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Step is a visitor's choice of what to see next.
type Step uint8

// The steps that a visitor can take.
const (
	Next Step = iota
	// SkipRun passes over the rest of the current run without reading it.
	SkipRun
	Stop
)

// Edges visits the relationships stored under one anchor in order of relation, expired ones included.
// After an error, what was visited must be discarded.
func (s *Store) Edges(side Side, anchorType string, anchor ident.ID, at tuple.Revision, visit func(*Edge) Step) error {
	c, err := s.readAt(at, nil)
	if err != nil {
		return err
	}
	c.oneAnchor, c.target = true, appendPrefix(c.target[:0], side, anchorType, anchor)
	c.seek(c.target)
	c.visitEdges(visit)
	return c.close()
}

// Lookup reads one relationship from its resource's slot, whether or not it has expired.
func (s *Store) Lookup(resourceType string, resource ident.ID, relation string, subject tuple.Subject, at tuple.Revision) (tuple.Payload, bool, error) {
	c, err := s.readAt(at, nil)
	if err != nil {
		return tuple.Payload{}, false, err
	}
	key := tuple.Key{Resource: tuple.Object{Type: resourceType}, Relation: relation, Subject: subject}
	c.run = appendPosition(c.run, ByResource, resource, &key)
	payload, found := c.find(c.run)
	if err := c.close(); err != nil {
		return tuple.Payload{}, false, err
	}
	return payload, found, nil
}

// find reads the relationship at one position.
func (c *cursor) find(position Position) (tuple.Payload, bool) {
	c.oneAnchor = true
	if c.seek(position); !c.valid || !bytes.HasPrefix(c.it.Key(), position) || !c.resolve() {
		return tuple.Payload{}, false
	}
	_, payload, err := decodeValue(c.value)
	return payload, !c.stop(err)
}

// Anchors visits the relationships of every anchor of a type within the slots, in one sequential pass
// in order of ID, expired ones included. Passes over different slots can run in parallel.
func (s *Store) Anchors(side Side, anchorType string, slots ident.SlotSet, at tuple.Revision, visit func(ident.ID, *Edge) Step) error {
	start := appendType(nil, side, anchorType)
	c, err := s.readAt(at, within(start, past(bytes.Clone(start))))
	if err != nil {
		return err
	}
	c.slots = &slots
	c.seek(start)
	c.visitEdges(func(e *Edge) Step { return visit(anchorOf(c.position), e) })
	return c.close()
}

// scanSide returns the side that a scan reads, and as much of its anchor as the filter fixes.
func scanSide(f tuple.Filter) (Side, tuple.Object) {
	resource := tuple.Object{Type: f.ResourceType, ID: f.ResourceID}
	switch {
	case f.ResourceType != "" && f.ResourceID != "":
		return ByResource, resource
	case f.SubjectType != "" && f.SubjectID != "":
		return BySubject, tuple.Object{Type: f.SubjectType, ID: f.SubjectID}
	default:
		return ByResource, tuple.Object{Type: f.ResourceType}
	}
}

// ScanSlot returns the one slot that Scan reads for the filter, or false if it reads them all.
func ScanSlot(cluster *ident.Cluster, f tuple.Filter) (ident.Slot, bool) {
	_, anchor := scanSide(f)
	return cluster.Of(anchor).Slot(), anchor.ID != ""
}

// ScanPosition returns the position at which Scan, given the filter, visits the relationship.
func ScanPosition(cluster *ident.Cluster, f tuple.Filter, k tuple.Key) Position {
	side, _ := scanSide(f)
	anchor, _ := side.ends(&k)
	return appendPosition(nil, side, cluster.Of(*anchor), &k)
}

// scanStart returns the longest key that the position of everything that the filter selects starts with.
func scanStart(cluster *ident.Cluster, f tuple.Filter) []byte {
	side, anchor := scanSide(f)
	switch {
	case anchor.Type == "":
		return []byte{byte(side)}
	case anchor.ID == "":
		return appendType(nil, side, anchor.Type)
	}
	start := appendPrefix(nil, side, anchor.Type, cluster.Of(anchor))
	peerType, peerID := f.SubjectType, f.SubjectID
	if side == BySubject {
		peerType, peerID = f.ResourceType, f.ResourceID
	}
	if f.Relation == "" {
		return start
	}
	if start = appendName(start, f.Relation); peerType == "" {
		return start
	}
	if start = appendName(start, peerType); !f.HasSubjectRelation {
		return start
	}
	if start = appendName(start, f.SubjectRelation); peerID == "" {
		return start
	}
	return appendName(start, peerID)
}

// Scan visits, in order of position, the relationships that match the filter, lie in the slots and come
// after the given position, until visit returns false. Expired ones are included. A position is valid
// only during its visit, and only with the same filter; an empty one is the start.
func (s *Store) Scan(ctx context.Context, f tuple.Filter, slots ident.SlotSet, at tuple.Revision, after Position, visit func(Position, tuple.Tuple) bool) error {
	start := scanStart(&s.head.Load().Cluster, f)
	from := start
	if len(after) > 0 && bytes.Compare(after, start) >= 0 {
		if !bytes.HasPrefix(after, start) {
			return nil
		}
		from = past(bytes.Clone(after))
	}
	c, err := s.readAt(at, within(start, prefixEnd(start)))
	if err != nil {
		return err
	}
	side, anchor := scanSide(f)
	c.slots, c.oneAnchor = &slots, anchor.ID != "" && slots.Has(anchorOf(start).Slot())
	var t tuple.Tuple
	for c.seek(from); ctx.Err() == nil && c.next(); {
		if !c.edge.mayMatch(side, &f) {
			continue
		}
		if c.edge.overwrite(&t, c.position); f.Matches(t.Key) && !visit(c.position, t) {
			break
		}
	}
	return cmp.Or(c.close(), ctx.Err())
}

// mayMatch rules out most of what a filter does not select, before anything is allocated for it.
func (e *Edge) mayMatch(side Side, f *tuple.Filter) bool {
	peerType := f.SubjectType
	if side == BySubject {
		peerType = f.ResourceType
	}
	return (f.Relation == "" || f.Relation == string(e.Relation)) && (peerType == "" || peerType == string(e.PeerType))
}

// prefixEnd returns the least key after all keys that start with prefix.
func prefixEnd(prefix []byte) []byte {
	n := len(prefix)
	for prefix[n-1] == 0xff {
		n--
	}
	end := bytes.Clone(prefix[:n])
	end[n-1]++
	return end
}
