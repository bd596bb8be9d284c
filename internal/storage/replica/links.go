package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pace"
	"quillhouse.example/pemba/internal/storage/row"
)

const (
	// A page of linksMethod is
	//
	//	rows examined | count of links | for each: the resource's id, the subject's id, the payload
	linksMethod = "replica.links"
	// linksPageRows is how many rows are examined for one page, so that a caller can give up on a large table.
	linksPageRows = 8192
)

// Link is a relationship whose types and relation the reader knows. Its strings keep their whole page in memory.
type Link struct {
	ResourceID, SubjectID string
	// Payload is nil if it has no condition and no expiry.
	Payload *tuple.Payload
}

// LinkVisitor is given a page of unexpired links, which it may keep, and how many rows were examined for it.
// After a failover a link may come twice.
type LinkVisitor func(links []Link, examined int) error

type linksRequest struct {
	At     tuple.Revision
	Now    tuple.Time
	Filter tuple.Filter
	// Subjects are in order of position. If there are none, the slots are those of resources.
	Subjects []string
	Slots    ident.SlotSet
	After    row.Position
	Owner    pace.Owner
}

// LinksTo visits the relationships that match a filter and name one of the subjects, with one call to each holder.
// The filter has both types and both relations, and no ids.
func (r *Replica) LinksTo(ctx context.Context, at *Snapshot, filter tuple.Filter, subjectIDs []string, visit LinkVisitor) error {
	type subject struct {
		ident.ID
		name string
	}
	var slots ident.SlotSet
	subjects := make([]subject, len(subjectIDs))
	for i, name := range subjectIDs {
		subjects[i] = subject{r.Cluster().Of(tuple.Object{Type: filter.SubjectType, ID: name}), name}
		slots.Add(subjects[i].Slot())
	}
	slices.SortFunc(subjects, func(a, b subject) int { return cmp.Or(cmp.Compare(a.Hi, b.Hi), cmp.Compare(a.Lo, b.Lo)) })
	return r.readLinks(ctx, at, filter, slots, visit, func(slots ident.SlotSet) (names []string) {
		for _, s := range subjects {
			if slots.Has(s.Slot()) {
				names = append(names, s.name)
			}
		}
		return names
	})
}

// LinksIn is LinksTo for every subject, and the resources in some slots.
func (r *Replica) LinksIn(ctx context.Context, at *Snapshot, filter tuple.Filter, slots ident.SlotSet, visit LinkVisitor) error {
	return r.readLinks(ctx, at, filter, slots, visit, func(ident.SlotSet) []string { return nil })
}

func (r *Replica) readLinks(ctx context.Context, at *Snapshot, filter tuple.Filter, slots ident.SlotSet, visit LinkVisitor, subjectsIn func(ident.SlotSet) []string) error {
	ask := func(slots ident.SlotSet, after row.Position) linksRequest {
		return linksRequest{At: at.Revision, Now: at.Time, Filter: filter, Subjects: subjectsIn(slots), Slots: slots, After: after, Owner: pace.OwnerOf(ctx)}
	}
	return readPages(ctx, r, at.Revision, slots, nil, linksMethod, r.linksLocal, ask, func(rows []byte, _ *ident.SlotSet) error {
		d := tuple.NewDecoder(string(rows))
		examined := int(d.Uvarint())
		links := make([]Link, d.Count())
		for i := range links {
			links[i].ResourceID, links[i].SubjectID = d.Text(), d.Text()
			if payload := d.Payload(); payload != (tuple.Payload{}) {
				links[i].Payload = new(payload)
			}
		}
		if err := d.Finish(); err != nil {
			return err
		}
		return visit(links, examined)
	})
}

func (r *Replica) serveLinks(ctx context.Context, request linksRequest) (rowsPage, error) {
	return r.linksLocal(r.charged(ctx, request.Owner), request)
}

func (r *Replica) linksLocal(ctx context.Context, request linksRequest) (page rowsPage, _ error) {
	var links []byte
	var examined, count uint64
	add := func(e *row.Edge) bool {
		if !e.Payload.ExpiredAt(request.Now) {
			resource, subject := e.AnchorID, e.PeerID
			if e.Side == row.BySubject {
				resource, subject = subject, resource
			}
			links = tuple.AppendPayload(tuple.AppendString(tuple.AppendString(links, resource), subject), e.Payload)
			count++
		}
		return len(links) < rowsPageBytes
	}
	subjects := request.Subjects
	if len(subjects) == 0 {
		subjects, links = []string{""}, make([]byte, 0, rowsPageBytes+rowsPageBytes/16)
	}
	err := r.awaitSlots(ctx, request.Slots, request.At, func() (err error) {
		for i := 0; i < len(subjects) && err == nil && page.Next == nil; i++ {
			request.Filter.SubjectID = subjects[i]
			var rows int
			page.Next, rows, err = r.store.ScanRuns(ctx, request.Filter, request.Slots, request.At, request.After, linksPageRows-int(examined), add)
			examined += uint64(rows)
		}
		return err
	})
	page.Rows = append(binary.AppendUvarint(binary.AppendUvarint(nil, examined), count), links...)
	return page, err
}
