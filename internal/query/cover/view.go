package cover

import (
	"slices"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// edit is a write or a deletion of one relationship.
type edit struct {
	replica.Link
	revision tuple.Revision
	deletes  bool
}

// view is a sweep with the edits that bring it to one snapshot.
type view struct {
	*swept
	now tuple.Time
	// edited holds each relationship that has an edit, and written holds the last edits that are not deletions, by subject.
	edited  map[ends]bool
	written map[string][]*replica.Link
}

type ends struct{ resource, subject string }

// newView takes the edits after the sweep's revision and up to the snapshot's, in order.
func newView(t *swept, edits []edit, now tuple.Time, tick func()) *view {
	v := &view{swept: t, now: now, edited: make(map[ends]bool, len(edits)), written: make(map[string][]*replica.Link, len(edits))}
	for i := len(edits) - 1; i >= 0; i-- {
		tick()
		e := &edits[i]
		key, written := ends{e.ResourceID, e.SubjectID}, v.written[e.SubjectID]
		if !v.edited[key] && !e.deletes {
			written = append(written, &e.Link)
		}
		v.edited[key], v.written[e.SubjectID] = true, written
	}
	return v
}

// read visits the unexpired relationships that name one of the subjects. A link is valid only during its visit.
func (v *view) read(subjects []string, tick func(), visit func(*replica.Link) error) (err error) {
	offer := func(l *replica.Link) {
		tick()
		if expired := l.Payload != nil && l.Payload.ExpiredAt(v.now); err == nil && !expired {
			err = visit(l)
		}
	}
	var link replica.Link
	var hasEdits bool
	offerUnedited := func(l replica.Link) {
		if link = l; !hasEdits || !v.edited[ends{l.ResourceID, l.SubjectID}] {
			offer(&link)
		}
	}
	for group := range slices.Chunk(subjects, subjectsPerGroup) {
		hasEdits = false
		for _, subject := range group {
			tick()
			written, isEdited := v.written[subject]
			hasEdits = hasEdits || isEdited
			for _, l := range written {
				offer(l)
			}
		}
		if v.eachLink(group, offerUnedited); err != nil {
			break
		}
	}
	return err
}
