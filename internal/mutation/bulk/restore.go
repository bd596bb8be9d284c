package bulk

import (
	"context"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/budget"
)

// Heritage is what a restore brings besides rows.
type Heritage struct {
	// Clients is set if it brings idempotency keys, and Renamed if this cluster's clients have other names.
	Clients change.Clients
	Renamed bool
	// Loads is set if it brings the names of imports.
	Loads bool
}

// refusalBelowLevel5 says why a cluster at an earlier format would apply a retry again, if it would.
func (h Heritage) refusalBelowLevel5() error {
	switch {
	case h.Loads:
		return fault.Unavailable("this cluster cannot yet keep the backup's names of imports, so a job's retry could be applied again; finish upgrading every voter and node first")
	case h.Renamed:
		return fault.Unavailable("the client keys here do not have the names that the backup has (%s), so a retry could be applied again; "+
			"finish upgrading every voter and node first, or give the keys that may write exactly those names", h.Clients)
	}
	return nil
}

// BeginRestore gives a cluster that has never had a schema that of a backup, and has it refuse every other call until the Load of
// that backup is committed. It may take the place of another unfinished restore, unless that brings idempotency keys.
// It reports whether this one has finished.
//
// The schema is there from the start, unseen, so that the rows are checked against it and stored in its layout.
func (im *Importer) BeginRestore(ctx context.Context, schemaText string, backup token.Lineage, heritage Heritage) (finished bool, _ error) {
	clients, unsafe := heritage.Clients, heritage.refusalBelowLevel5()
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
		case unsafe != nil && snap.Format < format.Level5 && (snap.Restoring || snap.SchemaRevision == 0):
			return unsafe
		case snap.Restoring && snap.Lineage == backup && snap.Schema.Text == restored.Text:
			if clients == "" || snap.Heir.Clients != "" || snap.Format < format.Level5 {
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
		if err := im.checkPossible(snap); err != nil {
			return err
		}
		origin := change.Origin{Lineage: backup, Restoring: true}
		if snap.Format >= format.Level5 {
			origin.Heir = change.Heir{Clients: clients, Since: snap.Time}
		}
		_, err = im.commitRecord(ctx, change.Proposal{ReadAt: snap.Revision, Body: origin.Schema(schemaText)})
		return err
	})
	return finished, err
}
