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
	// InheritMethod takes an Inherit, and replies with an empty object. The calls must come in order, before the restore is finished.
	InheritMethod = "/" + Service + "/Inherit"
	// FinishRestoreMethod takes a FinishRestore, and replies with an Outcome. The schema and the rows appear together.
	FinishRestoreMethod = "/" + Service + "/FinishRestore"
)

// PartHeader limits an export to one part, such as 2/8. Together the parts have each relationship once.
const PartHeader = "pemba-part"

// Backup asks for the last snapshot at or before a time or, if that is zero, for the newest.
type Backup struct {
	AsOf time.Time `json:"as_of,omitzero"`
	// AcceptTimes goes by the times that changes bear, even where those may be wrong.
	AcceptTimes bool `json:"accept_times,omitempty"`
	// After, if set, is a token that must be of the cluster's history. Exactly asks for that token's own snapshot.
	After   string `json:"after,omitempty"`
	Exactly bool   `json:"exactly,omitempty"`
	// SavesLoads goes with Exactly. The fifth release's program, whose bases lack the names of imports, does not set it.
	SavesLoads bool `json:"saves_loads,omitempty"`
}

// Snapshot is all that a backup holds besides the relationships.
type Snapshot struct {
	Token   string        `json:"token"`
	Time    time.Time     `json:"time"`
	Schema  string        `json:"schema"`
	Lineage token.Lineage `json:"lineage,omitempty"`
	// OffersKeys is set if trail.KeysMethod will answer the caller.
	OffersKeys bool `json:"offers_keys,omitempty"`
	// OffersLoads is set if it will answer one that asks for OnlyLoads.
	OffersLoads bool `json:"offers_loads,omitempty"`
}

// BeginRestore starts to restore a backup into a cluster that has no schema.
type BeginRestore struct {
	// Backup is the lineage that the cluster will have: that of its Snapshot, and Then that snapshot's token.
	Backup token.Lineage `json:"backup"`
	// Schema is bytes so that no escapes can make the largest outgrow a message.
	Schema []byte `json:"schema"`
	// Clients is set if the restore brings idempotency keys, to the change.Clients that they may belong to.
	Clients []byte `json:"clients,omitempty"`
	// BringsLoads is set if it brings the names of imports.
	BringsLoads bool `json:"brings_loads,omitempty"`
	// HeirOf stands in the place of Backup if it brings either. A node of the fifth release would heed neither, and so refuses with NoBackup.
	HeirOf token.Lineage `json:"heir_of,omitempty"`
}

// NoBackup is the message that refuses a BeginRestore with no backup.
const NoBackup = "a restore needs the snapshot of its backup"

// Begun names the cluster, and says whether it has finished restoring this backup before.
type Begun struct {
	Cluster  []byte `json:"cluster"`
	Finished bool   `json:"finished,omitempty"`
}

// Inherit gives the cluster that is being restored some of the audit trail and the idempotency keys of a backup.
type Inherit struct {
	Backup token.Lineage `json:"backup"`
	// Chunk is an encoded trail.Chunk. A Tick in it only bears a key.
	Chunk []byte `json:"chunk"`
	// NamedClients says that the restore has given BeginRestore its Clients, which the fifth release's program does not.
	NamedClients bool `json:"named_clients,omitempty"`
}

// FinishRestore commits the staged rows of the backup that was begun last. There is at least one part, which may be empty.
type FinishRestore struct {
	Backup token.Lineage `json:"backup"`
	Parts  []ID          `json:"parts"`
	// Spill and Resending are as in a Commit.
	Spill     ID   `json:"pile,omitzero"`
	Resending bool `json:"resending,omitempty"`
}

// Backup calls BackupMethod.
func (c Client) Backup(ctx context.Context, request Backup) (Snapshot, error) {
	return call[Snapshot](ctx, c, BackupMethod, request)
}

// BeginRestore calls BeginRestoreMethod.
func (c Client) BeginRestore(ctx context.Context, request BeginRestore) (Begun, error) {
	return call[Begun](ctx, c, BeginRestoreMethod, request)
}

// Inherit calls InheritMethod.
func (c Client) Inherit(ctx context.Context, request Inherit) error {
	_, err := call[struct{}](ctx, c, InheritMethod, request)
	return err
}

// FinishRestore calls FinishRestoreMethod.
func (c Client) FinishRestore(ctx context.Context, request FinishRestore) (Outcome, error) {
	return call[Outcome](ctx, c, FinishRestoreMethod, request)
}
