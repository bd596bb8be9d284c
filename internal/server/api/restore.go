package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/bulk"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/server/methods"
	"quillhouse.example/pemba/internal/storage/replica"
)

// unlessRestoring refuses the calls of applications while a restore is unfinished. A node that has no schema to
// serve from asks the log first, so that it neither misses the end of a restore nor misreads the tokens since.
func (s *snapshots) unlessRestoring(ctx context.Context, m methods.Method) error {
	head := s.Replica.Head()
	whole := head.HasSchema() && !head.Restoring
	if whole || m.Has(methods.InRestore) {
		return nil
	}
	_, err := s.proved.Latest(ctx)
	return err
}

func (s *importService) chooseBackup(ctx context.Context, request loading.Backup) (loading.Snapshot, error) {
	if request.AsOf.After(time.Now()) {
		return loading.Snapshot{}, invalidf("%s is in the future", request.AsOf.UTC().Format(time.RFC3339))
	}
	snap, err := s.snapshotToBackUp(ctx, request)
	if err != nil {
		return loading.Snapshot{}, err
	}
	if !snap.HasSchema() || snap.Restoring {
		return loading.Snapshot{}, fault.New(codes.NotFound, "", "there is nothing to back up: the cluster had no schema at %s", snap.Time.UTC().Format(time.RFC3339))
	}
	// Only a continuous backup asks for an exact snapshot. Without a new base it goes on, and keeps the changes that have the names.
	if request.Exactly && !request.SavesLoads && snap.Format >= format.Level5 && !s.Replica.Store().HasOnlyLoads(nil) {
		return loading.Snapshot{}, fault.New(codes.FailedPrecondition, "",
			"this program's bases lack the names of imports, so a job could commit again after a restore; restart the backup on the cluster's version")
	}
	key, err := callerOf(ctx).key()
	if err != nil {
		return loading.Snapshot{}, err
	}
	cluster, terms := s.Replica.Cluster(), s.Feed.Terms()
	return loading.Snapshot{
		Token: snap.Lineage.Encode(cluster, terms.Stamp(snap.Revision)), Lineage: snap.Lineage.With(cluster, terms, snap.Revision),
		Time: snap.Time.UTC(), Schema: snap.Schema.Text, OffersKeys: snap.Format >= format.Level5 && key.Covers(""), OffersLoads: key.Covers(""),
	}, nil
}

func (s *importService) snapshotToBackUp(ctx context.Context, request loading.Backup) (*replica.Snapshot, error) {
	if request.After != "" {
		revision, err := s.revisionOf(ctx, &v1.ZedToken{Token: request.After})
		if err != nil {
			return nil, err
		}
		if request.Exactly {
			return s.proved.Exactly(ctx, revision)
		}
	}
	if !request.AsOf.IsZero() {
		return s.snapshotAsOf(ctx, tuple.TimeOf(request.AsOf), request.AcceptTimes)
	}
	present, err := s.proved.Latest(ctx)
	if err != nil {
		return nil, err
	}
	return present.Rows()
}

func (s *importService) snapshotAsOf(ctx context.Context, asOf tuple.Time, acceptTimes bool) (*replica.Snapshot, error) {
	if !acceptTimes { // First, since a log that is behind would be awaited.
		if err := s.checkClocks(ctx); err != nil {
			return nil, err
		}
	}
	present, err := s.proved.Past(ctx, asOf)
	if err != nil {
		return nil, err
	}
	snap, err := s.Replica.AsOf(ctx, present.Timeless(), asOf)
	if err != nil || acceptTimes {
		return snap, err
	}
	return snap, s.trail.CheckAsOf(ctx, snap, present.Timeless(), asOf)
}

// beginRestore takes any schema that a cluster may have stored, even one with an arrow that WriteSchema would refuse.
func (s *importService) beginRestore(ctx context.Context, request loading.BeginRestore) (loading.Begun, error) {
	if request.Backup = cmp.Or(request.Backup, request.HeirOf); request.Backup == "" {
		return loading.Begun{}, invalidf(loading.NoBackup)
	}
	if err := s.checkRestorable(ctx, request.Backup); err != nil {
		return loading.Begun{}, err
	}
	clients := change.ClientsOf(string(request.Clients))
	finished, err := s.Importer.BeginRestore(ctx, string(request.Schema), request.Backup, clients, s.rooms.newCheck(ctx).requireForRestore)
	if err == nil { // A restore that this one has replaced may have got further meanwhile.
		err = s.checkRestorable(ctx, request.Backup)
	}
	return loading.Begun{Cluster: s.Replica.Cluster().Name[:], Finished: finished}, err
}

// checkRestorable refuses a backup if the log has the idempotency keys of another.
func (s *importService) checkRestorable(ctx context.Context, backup token.Lineage) error {
	snap, err := s.latestEvenIfRestoring(ctx)
	if err != nil || !snap.Restoring {
		return err
	}
	return s.trail.CheckNothingInherited(ctx, snap, backup)
}

func (s *importService) latestEvenIfRestoring(ctx context.Context) (*replica.Snapshot, error) {
	present, err := s.proved.Latest(ctx)
	snap := present.Timeless()
	if snap != nil && snap.Restoring {
		return snap, nil
	}
	return snap, err
}

func (s *importService) inherit(ctx context.Context, request loading.Inherit) (struct{}, error) {
	chunk, err := trail.DecodeChunk(request.Chunk)
	if err != nil || request.Backup == "" {
		return struct{}{}, invalidf("a restore needs the snapshot of its backup, and a sound chunk of changes")
	}
	if !request.NamedClients && slices.ContainsFunc(chunk.Changes, func(c trail.Change) bool { return c.Key != nil }) {
		return struct{}{}, fault.New(codes.FailedPrecondition, "", "this program does not say whose idempotency keys it brings, so a retry could be applied again; "+
			"finish the restore with the cluster's version of pemba")
	}
	snap, err := s.latestEvenIfRestoring(ctx)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.trail.Inherit(ctx, snap, request.Backup, chunk)
}

func (s *importService) finishRestore(ctx context.Context, request loading.FinishRestore) (loading.Outcome, error) {
	if request.Backup == "" || len(request.Parts) == 0 {
		return loading.Outcome{}, invalidf("a restore needs the snapshot of its backup, and at least one part")
	}
	// Nothing else has been written, so no row need be looked for.
	return s.commit(ctx, bulk.Load{Overwrite: true, Backup: request.Backup, Resending: request.Resending}, request.Spill, request.Parts)
}
