package bulk

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/budget"
)

// BeginRestore gives a cluster that has never had a schema that of a backup, and has it refuse every other call until the Load of
// that backup is committed. It may take the place of another unfinished restore, unless that brings idempotency keys.
// Clients is set if this one does. It reports whether this one has finished. RequireRoom may refuse the schema.
//
// The schema is there from the start, unseen, so that the rows are checked against it and stored in its layout.
func (im *Importer) BeginRestore(ctx context.Context, schemaText string, backup token.Lineage, clients change.Clients, requireRoom func(*schema.Schema) error) (finished bool, _ error) {
	restored, err := schema.LoadPaying(schemaText, budget.Payer(ctx))
	if err == nil {
		err = restored.CheckParts(schema.MaxRestoredParts)
	}
	if err != nil {
		return false, err
	}
	err = im.persist(ctx, func() error {
		snap, err := im.sync(ctx)
		switch {
		case err != nil:
			return err
		case snap.Restoring && snap.Lineage == backup && snap.Schema.Text == restored.Text:
			if clients == "" || snap.Heir.Clients != "" {
				return nil
			}
			// Another machine of a shared restore has begun it, and only the first has the keys.
		case snap.Restoring && snap.Heir.Clients != "":
			return change.ErrHeir
		case snap.Restoring:
		case snap.SchemaRevision != 0: // One that was emptied would still honour the tokens and keys of the writes that it lost.
			if finished = snap.Lineage == backup && snap.HasSchema(); finished {
				return nil
			}
			return fault.New(codes.FailedPrecondition, "", "the cluster already has a schema, or has had one; restore into a new cluster, before any application writes to it")
		}
		if err := cmp.Or(restored.CheckFormat(snap.Format), im.checkPossible()); err != nil {
			return err
		}
		if err := requireRoom(restored); err != nil {
			return err
		}
		origin := change.Origin{Lineage: backup, Restoring: true, Heir: change.Heir{Clients: clients, Since: snap.Time}}
		_, err = im.commitRecord(ctx, change.Proposal{ReadAt: snap.Revision, Body: origin.Schema(schemaText)})
		return err
	})
	return finished, err
}
