package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// MetadataField is the one field of an undo's metadata. It holds the selection.
const MetadataField = "pemba_undo"

// follow reads the records up to a snapshot. Each adds rows to the undo, contests some, or both.
func (u *Undo) follow(ctx context.Context, to *replica.Snapshot) error {
	return u.replay(ctx, u.seen, to.Revision, func(r *change.Record) error {
		u.seen = r.Revision
		u.outdate(r.Updates)
		picked, hadRows := u.selection.picks(r), u.Matched()
		if r.Kind == change.Schema && hadRows {
			if err := u.heedSchemaAt(ctx, r.Revision); err != nil {
				return err
			}
		}
		switch {
		case isInherited(r) && !isLack(r):
			return errInherited()
		case r.Kind == change.Schema && picked:
			u.Schemas = append(u.Schemas, change.Record{Revision: r.Revision, Time: r.Time, Latest: r.Latest, Body: change.Body{Kind: r.Kind, Author: strings.Clone(r.Author)}})
			return nil
		case !u.decides(r, picked):
			return nil
		}
		if r.Kind == change.Import && picked {
			// A restore's rows were there before it, in another cluster.
			before, err := u.Replica.At(ctx, r.Revision-1)
			if err != nil || before.Restoring {
				return cmp.Or(err, errForgotten())
			}
		}
		round, err := u.roundOf(ctx, r, picked)
		if err == nil && picked {
			u.First, u.Last = cmp.Or(u.First, r.Revision), r.Revision
			err = u.updates(ctx, r, u.selection.Filter, func(updates []tuple.Update) error { return u.note(ctx, r, round, updates) })
		}
		if err == nil && !hadRows && u.Matched() {
			err = u.heedSchemaAt(ctx, r.Revision)
		}
		if err == nil {
			err = u.followOutside(ctx, r, picked)
		}
		if err != nil {
			return err
		}
		return u.contest(ctx, r, picked, round)
	})
}

// outdate notes that some updates have been made, whether by this undo or not.
func (u *Undo) outdate(updates []tuple.Update) {
	for i := range updates {
		if named := u.byKey[updates[i].Key]; named != nil {
			named.current = false
		}
	}
}

// decides reports whether a record is about relationships, and is no part of this undo, perhaps from an earlier try.
func (u *Undo) decides(r *change.Record, picked bool) bool {
	return (r.Kind == change.Write || r.Kind == change.Import) && (picked || !bytes.Equal(r.Metadata, u.metadata))
}

// note adds the updates of a selected record to the rows.
func (u *Undo) note(ctx context.Context, r *change.Record, round *deletion, updates []tuple.Update) error {
	for _, update := range updates {
		update = copyOf(update)
		noted := u.byKey[update.Key]
		if noted == nil {
			noted = &row{Key: update.Key, base: r.Revision - 1, firstAt: r.Revision, namedAt: r.Time}
			if len(u.rows) > 0 && u.selection.Author == "" {
				noted.base = u.rows[0].base // Nothing in between has named it.
			}
			u.add(noted)
			if _, known := u.listChanged[listOf(noted.Key)]; !known {
				u.listChanged[listOf(noted.Key)] = 0
			}
			if u.lifted[noted.Resource] == nil {
				u.lifted[noted.Resource] = new(lifts)
			}
			u.sizeBytes += rowBytes + budget.Copies*(update.SizeBytes()+len(update.Context))
		}
		if n := len(noted.earlier); noted.left.Exists && (n == 0 || noted.earlier[n-1] != noted.left.Payload) {
			noted.earlier = append(noted.earlier, noted.left.Payload)
			u.sizeBytes += budget.Copies * (update.SizeBytes() + len(noted.left.Payload.Context))
		}
		noted.leftAt, noted.deletion = r.Revision, round
		if grants(r, &update) {
			noted.left, noted.set = replica.Found{Exists: true, Payload: update.Payload}, true
		} else if !noted.left.Payload.ExpiredAt(r.Time) { // Otherwise it was lost to its expiry, and that stands.
			noted.left = replica.Found{}
		}
	}
	return u.held.Resize(ctx, u.sizeBytes)
}

// grants reports whether an update left a relationship that held. One that came expired only removed what was there.
func grants(r *change.Record, update *tuple.Update) bool {
	return !update.Delete && !update.ExpiredAt(r.Time)
}

// copyOf returns an update that does not hold a whole read of the log.
func copyOf(update tuple.Update) tuple.Update {
	d := tuple.NewDecoder(string(tuple.AppendUpdate(nil, update)))
	return d.Update()
}

// Unambiguous reports whether a period that has not been pinned to tokens can have had only one meaning: it has one
// change, which is no undo. So no earlier preview can have shown anything else. If the period slides, as one that is
// given by its age does, the trail must have no other such change before it either.
func (u *Undo) Unambiguous(ctx context.Context, head *replica.Snapshot, slides bool) (bool, error) {
	s := u.selection
	if slides {
		s.Since, s.Until = 0, 0
	}
	var only tuple.Revision
	errAnother := errors.New("the period has another meaning")
	err := u.List(ctx, head, s, func(c Change) error {
		if c.Kind != change.Write && c.Kind != change.Import {
			return nil
		}
		only = cmp.Or(only, c.Revision)
		if only != c.Revision || isUndo(&c.Record) {
			return errAnother
		}
		return nil
	})
	if errors.Is(err, errAnother) {
		return false, nil
	}
	return err == nil, err
}

func isUndo(r *change.Record) bool { return bytes.Contains(r.Metadata, []byte(MetadataField)) }

// recall reads what the rows were before the selected writes.
func (u *Undo) recall(ctx context.Context) error {
	for rest := u.rows; len(rest) > 0; {
		n := slices.IndexFunc(rest, func(r *row) bool { return r.base != rest[0].base })
		if n < 0 {
			n = len(rest)
		}
		base, err := u.Replica.At(ctx, rest[0].base)
		if err != nil {
			return err
		}
		err = eachState(ctx, u, base, rest[:n], func(r *row, state replica.Found) {
			r.before = state
			u.sizeBytes += budget.Copies * len(state.Payload.Context)
		})
		if err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}
