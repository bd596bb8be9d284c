package loading

import (
	"context"
	"time"

	"quillhouse.example/pemba/internal/model/token"
)

// The methods for backups. Each is safe to repeat.
const (
	// BackupMethod takes a Backup, and replies with the Snapshot to export.
	BackupMethod = "/" + Service + "/Backup"
	// BeginRestoreMethod takes a BeginRestore, and replies with Begun. The cluster then refuses all but this service.
	BeginRestoreMethod = "/" + Service + "/BeginRestore"
	// FinishRestoreMethod takes a FinishRestore, and replies with an Outcome. The schema and the rows appear together.
	FinishRestoreMethod = "/" + Service + "/FinishRestore"
)

// Backup asks for the last snapshot at or before a time or, if that is zero, for the newest.
type Backup struct {
	AsOf time.Time `json:"as_of,omitzero"`
}

// Snapshot is all that a backup holds besides the relationships.
type Snapshot struct {
	Token   string        `json:"token"`
	Time    time.Time     `json:"time"`
	Schema  string        `json:"schema"`
	Lineage token.Lineage `json:"lineage,omitempty"`
}

// BeginRestore starts to restore a backup into a cluster that has no schema.
type BeginRestore struct {
	// Backup is the lineage that the cluster will have: that of its Snapshot, and Then that snapshot's token.
	Backup token.Lineage `json:"backup"`
	// Schema is bytes so that no escapes can make the largest outgrow a message.
	Schema []byte `json:"schema"`
}

// Begun names the cluster, and says whether it has finished restoring this backup before.
type Begun struct {
	Cluster  []byte `json:"cluster"`
	Finished bool   `json:"finished,omitempty"`
}

// FinishRestore commits the staged rows of the backup that was begun last. There is at least one part, which may be empty.
type FinishRestore struct {
	Backup token.Lineage `json:"backup"`
	Parts  []ID          `json:"parts"`
}

// Backup calls BackupMethod.
func (c Client) Backup(ctx context.Context, request Backup) (Snapshot, error) {
	return call[Snapshot](ctx, c, BackupMethod, request)
}

// BeginRestore calls BeginRestoreMethod.
func (c Client) BeginRestore(ctx context.Context, request BeginRestore) (Begun, error) {
	return call[Begun](ctx, c, BeginRestoreMethod, request)
}

// FinishRestore calls FinishRestoreMethod.
func (c Client) FinishRestore(ctx context.Context, request FinishRestore) (Outcome, error) {
	return call[Outcome](ctx, c, FinishRestoreMethod, request)
}
