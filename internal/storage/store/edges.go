package store

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// EdgeVisitor is given a relationship as the index of the filter that selects it, its two IDs and its payload.
type EdgeVisitor func(filter int, resource, subject ident.ID, payload tuple.Payload) (more bool)

// ScanEdges visits the relationships of some kinds in the slots, whether or not they have expired. Each kind is a
// plan.Kind's filter, and all have one type of resource. It may stop early by itself, and returns the position to go on
// after: nil at the end.
func (s *Store) ScanEdges(
	ctx context.Context, kinds []tuple.Filter, slots ident.SlotSet, at tuple.Revision, after row.Position, visit EdgeVisitor,
) (next row.Position, _ error) {
	start := row.AppendTable(nil, row.ByResource, kinds[0].ResourceType)
	c, err := s.open(selection{at: at, slots: &slots, prefix: start, snapshot: true})
	if err != nil {
		return nil, err
	}
	if len(after) > 0 {
		start = row.Past(bytes.Clone(after))
	}
	c.seek(start)
	var e row.Edge
	var run []byte
	pace := s.pacer(needed)
	for n := 1; next == nil && c.next() && !c.stop(e.Decode(c.position, c.value)); n++ {
		more, inRun := n < rowsPerImportScan, false
		kind := slices.IndexFunc(kinds, func(f tuple.Filter) bool {
			same := f.Relation == string(e.Relation) && f.SubjectType == string(e.PeerType) && f.SubjectRelation == string(e.SubjectRelation)
			inRun = inRun || same && f.SubjectID == ""
			return same && (f.SubjectID == tuple.Wildcard) == (string(e.PeerID) == tuple.Wildcard)
		})
		if kind >= 0 {
			more = visit(kind, row.AnchorOf(c.position), ident.Of(&c.layers.cluster, e.PeerType, e.PeerID), e.Payload) && more
		} else if !inRun {
			run = append(run[:0], c.position[:len(c.position)-len(e.PeerID)-1]...)
			c.skip(run) // Such as a group's own members.
		}
		if !more {
			next = bytes.Clone(c.position)
		}
		if n%rowsPerPace == 0 {
			if pace(); ctx.Err() != nil {
				break
			}
		}
	}
	return next, cmp.Or(c.close(), ctx.Err())
}
