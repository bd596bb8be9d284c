package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/store"
)

var errVoided = errors.New("the schema changed, or another import was committed")

// checkRecords carries the validation past some records, at a cost that does not grow with the load. If it began
// again at each schema or import, a steady series of them would outrun a long load for ever.
func (a *validator) checkRecords(ctx context.Context, records []change.Record) error {
	for i := range records {
		if err := a.checkRecord(ctx, &records[i]); err != nil {
			return err
		}
	}
	a.followed.Store(uint64(records[len(records)-1].Revision))
	pause.Wake(a.advanced)
	return nil
}

func (a *validator) checkRecord(ctx context.Context, record *change.Record) error {
	switch {
	case record.Kind != change.Schema && record.Kind != change.Import:
		return a.checkUpdates(record.Updates, record.Time)
	case a.Load == store.ImportID{}:
		return errVoided
	case record.Kind == change.Import:
		return a.checkImport(ctx, record)
	}
	snap, err := a.Replica.At(ctx, record.Revision)
	if err != nil {
		return err
	}
	return a.checkSchema(snap.Schema)
}

// checkSchema voids the validation unless a schema admits all the rows. The next one names the row.
func (a *validator) checkSchema(next *schema.Schema) error {
	if _, err := schema.Stranded(a.admitting, next, schema.Free); err != nil { // A caveat has lost or changed a parameter.
		return errVoided
	}
	for f := range a.forms {
		if next.CheckUpdate(tuple.Update{Tuple: tuple.Tuple(f)}) != nil {
			return errVoided
		}
	}
	return nil
}

// checkImport voids the validation if an import may be the load itself, or has used up one of its parts. The rows of any other count as writes.
func (a *validator) checkImport(ctx context.Context, record *change.Record) error {
	other, err := store.LoadOf(record)
	if err != nil {
		return err
	}
	shared := slices.ContainsFunc(other.Parts, func(part store.ImportID) bool { return slices.Contains(a.Parts, part) })
	own, theirs := loading.ID(a.Load), loading.ID(other.ID)
	if shared || theirs == own || theirs == own.AnyRun() || theirs.AnyRun() == own {
		return errVoided
	}
	var filters []tuple.Filter
	for relation := range a.relations {
		filters = append(filters, tuple.Filter{ResourceType: relation.Type, Relation: relation.Name})
	}
	for object := range a.grown {
		filters = append(filters, tuple.Filter{ResourceType: object.Type, ResourceID: object.ID})
	}
	if len(filters) == 0 {
		return nil
	}
	return a.Replica.EachImported(ctx, record.Revision, filters, func(page []tuple.Update) error { return a.checkUpdates(page, record.Time) })
}

func (a *validator) checkUpdates(updates []tuple.Update, now tuple.Time) error {
	for i := range updates {
		if u := &updates[i]; !u.Delete && !u.ExpiredAt(now) {
			if err := cmp.Or(a.checkWritten(u.Key), a.checkRoom(u)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkWritten fails if a relationship that has just been written is one of the rows.
func (a *validator) checkWritten(k tuple.Key) error {
	if !a.relations[schema.Member{Type: k.Resource.Type, Name: k.Relation}] {
		return nil
	}
	found, err := a.isRow(k)
	if found {
		return refusalError{write.AlreadyExists(k)}
	}
	return err
}

func (a *validator) checkRoom(written *tuple.Update) error {
	if _, grown := a.grown[written.Resource]; !grown {
		return nil
	}
	return a.grow(written.Resource, list.WalkedBytes(list.KindOfKey(a.Replica.Head().Plan, &written.Key), written.Payload))
}

// grow voids the validation if a resource may no longer have room for the load. The next one measures it.
func (a *validator) grow(object tuple.Object, sizeBytes int) error {
	if a.grown[object] += sizeBytes; a.grown[object] > a.Store.MaxObjectBytes() {
		return errors.New("other changes have added to an object that is near its limit")
	}
	return nil
}
