package archive

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"quillhouse.example/pemba/client"
	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// backup saves the newest snapshot, and returns its directory.
func (f fixture) backup() string {
	f.Helper()
	dir := filepath.Join(f.TempDir(), "backups", "one")
	if _, err := backUpAsOf(f.Context(), f.Nodes, dir, time.Time{}, func(int) {}); err != nil {
		f.Fatal(err)
	}
	return dir
}

func (f fixture) restore(dir string) (Totals, error) { return f.restoreUntil(dir, Until{}) }

func (f fixture) restoreUntil(dir string, until Until) (Totals, error) {
	moment, err := local.Open(dir, until)
	if err != nil {
		return Totals{}, err
	}
	return f.Restore(f.Context(), moment)
}

func (f fixture) mustRestore(dir string) fixture {
	f.Helper()
	if _, err := f.restore(dir); err != nil {
		f.Fatal(err)
	}
	return f
}

// check asks about a relationship in its text form.
func (f fixture) check(at *v1.Consistency, text string) (*v1.CheckPermissionResponse, error) {
	k := tuple.MustParse(text)
	return f.client.CheckPermission(f.Context(), &v1.CheckPermissionRequest{
		Consistency: at, Resource: wire.Object(k.Resource), Permission: k.Relation, Subject: wire.Subject(k.Subject),
	})
}

func TestABackupRestoresIntoANewCluster(t *testing.T) {
	rows := append(viewers(100), "doc:a#viewer@user:*", "doc:a#viewer@doc:b#viewer",
		`doc:a#viewer@user:bo[near:{"place":"x]\n[expiration:"}]`, "doc:a#viewer@user:cy[near][expiration:2999-01-01T00:00:00.000001Z]")
	old, dir := start(t, testSchema), filepath.Join(t.TempDir(), "backups", "one")
	old.client.MustWrite(testcluster.Touch(rows...))
	manifest, err := backUpAsOf(t.Context(), old.Nodes, dir, time.Time{}, func(int) { old.client.MustWrite(testcluster.Touch("doc:late#viewer@user:ana")) })
	if verified, verifyErr := local.VerifyBackup(dir); err != nil || verifyErr != nil || verified.Relationships != len(rows) {
		t.Fatal(manifest, err, verifyErr)
	}
	if _, err := backUpAsOf(t.Context(), old.Nodes, dir, time.Time{}, func(int) {}); err == nil {
		t.Error("a backup was written over another")
	}
	for _, old.Resume = range []bool{false, true} {
		if _, err := old.restore(dir); err == nil || !strings.Contains(err.Error(), "already has a schema") || strings.Contains(err.Error(), "--") {
			t.Errorf("over a cluster in use: %v", err)
		}
	}
	start(t, "").mustRestore(dir).want(rows)

	if err := os.WriteFile(filepath.Join(dir, relationshipsFile), zipped(rows[0]), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := local.VerifyBackup(dir); err == nil {
		t.Error("an altered backup was accepted")
	}
}

func TestEveryBackupRestoresAsItWasSaved(t *testing.T) {
	const text = `caveat lease(now timestamp, expiration timestamp, limit any) { now < expiration && limit != 0 }
definition user {}
definition doc {
	relation viewer: user with lease
}`
	old := start(t, text)
	empty := old.backup()
	row := tuple.MustParse("doc:a#viewer@user:ana[lease]")
	row.Context, _ = tuple.EncodeContext(&structpb.Struct{Fields: map[string]*structpb.Value{"limit": structpb.NewNumberValue(math.Inf(1))}})
	old.client.MustWrite([]tuple.Update{{Tuple: row}})

	start(t, "").mustRestore(empty).want(nil)
	f := start(t, "").mustRestore(old.backup())
	if reply, err := f.client.ReadSchema(t.Context(), &v1.ReadSchemaRequest{}); reply.GetSchemaText() != text {
		t.Error(reply, err)
	}
	stream, err := f.client.ExportBulkRelationships(t.Context(), &v1.ExportBulkRelationshipsRequest{Consistency: wire.Latest()})
	if err != nil {
		t.Fatal(err)
	}
	if page, err := stream.Recv(); err != nil || !math.IsInf(page.Relationships[0].OptionalCaveat.Context.Fields["limit"].GetNumberValue(), 1) {
		t.Error(page, err)
	}
}

// wantRefusals fails unless the node refuses what applications and operators might send during a restore.
func (f fixture) wantRefusals(node *testcluster.Process, tokens ...*v1.ZedToken) {
	f.Helper()
	errs, ctx := map[string]error{}, f.Context()
	_, errs["check"] = f.check(nil, "user:ana#own@user:ana")
	_, errs["latest check"] = f.check(wire.Latest(), "user:ana#own@user:ana")
	for _, token := range tokens {
		_, errs[token.Token] = f.check(wire.AtLeast(token), "user:ana#own@user:ana")
	}
	_, errs["touch"] = f.client.Write(ctx, testcluster.Touch("doc:1#viewer@user:ana"))
	_, errs["delete"] = f.client.Write(ctx, testcluster.Delete("doc:1#viewer@user:ana"))
	_, errs["filter"] = f.client.DeleteRelationships(ctx, &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{OptionalResourceId: "1"}})
	_, errs["schema"] = f.client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: banSchema})
	_, errs["reflection"] = f.client.ReflectSchema(ctx, &v1.ReflectSchemaRequest{})
	_, errs["backup"] = backUpAsOf(ctx, f.Nodes, filepath.Join(f.TempDir(), "backup"), time.Time{}, func(int) {})
	_, errs["import"] = f.load(viewers(1))
	for call, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "being restored") {
			f.Errorf("%s gave %v", call, err)
		}
	}
	if problems := node.Node.Status.Report(ctx).Problems; node.Node.API.Serving() || !strings.Contains(strings.Join(problems, ""), "A restore") {
		f.Errorf("the node is healthy, or its status says only %q", problems)
	}
	// The chart makes a zone's later pods, which a restore needs, only while the earlier ones are ready.
	chart := must.Get(os.ReadFile("../../../deploy/helm/templates/nodes.yaml"))
	path, probed := string(regexp.MustCompile(`readinessProbe:\s+httpGet: \{path: "([^"]+)"`).FindSubmatch(chart)[1]), httptest.NewRecorder()
	if node.Node.HTTP.ServeHTTP(probed, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)); probed.Code != http.StatusOK {
		f.Errorf("the chart's probe, %s, gave %d", path, probed.Code)
	}
}

func TestAllElseIsRefusedUntilARestoreIsWhole(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, rows := start(f.T, banSchema), append(viewers(200), "user:ana#banned@user:ana")
		other := old.backup()
		old.mustLoad(rows)
		token, dir := old.client.MustWrite(nil), old.backup()
		far := cluster.Nodes[5]

		// One backup is abandoned, and another is killed before its commit and then after it.
		f.onCommit(func(func() error) error { return errors.New("killed") })
		if _, err := f.restore(other); err == nil || !strings.Contains(err.Error(), "--resume") {
			f.Fatal(err)
		}
		f.onCommit(func(func() error) error { return errors.New("killed") })
		if _, err := f.restore(dir); err == nil {
			f.Fatal("the restore was not cut short")
		}
		through(f.T, far, "").wantRefusals(far, token)
		cluster.CrashAll()
		for _, p := range cluster.Processes() {
			p.Start()
		}
		time.Sleep(30 * time.Second)
		through(f.T, far, "").wantRefusals(far, token)

		f.Resume = true
		f.onCommit(func(call func() error) error { return errors.Join(call(), errors.New("killed")) })
		if _, err := f.restore(dir); err == nil {
			f.Fatal("the restore was not cut short")
		}
		if c := far.Client(); c.MustAllow(wire.AtLeast(token), "user:ana#own@user:ana") || !c.MustAllow(wire.Latest(), "user:bo#own@user:bo") {
			f.Error("the schema or the ban is missing")
		}
		cluster.AwaitServing()
		f.client.MustWrite(testcluster.Delete(rows[0]))
		if totals, err := f.restore(dir); err != nil || !totals.Repeated {
			f.Fatal(totals, err)
		}
		f.want(rows[1:])
	})
}

func TestARestoreUndoesNoAcknowledgedWrite(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, rows := start(f.T, banSchema), viewers(1000)
		old.mustLoad(rows)
		dir, done := old.backup(), make(chan error, 1)
		go func() {
			_, err := f.restore(dir)
			done <- err
		}()
		revoker, kept := cluster.Nodes[3].Client(), slices.Clone(rows)
		for i := 0; len(done) == 0 || len(kept) == len(rows); i++ {
			if _, err := revoker.Write(f.Context(), testcluster.Delete(rows[i])); err == nil {
				kept = slices.DeleteFunc(kept, func(row string) bool { return row == rows[i] })
			}
		}
		if err := <-done; err != nil {
			f.Fatal(err)
		}
		f.want(kept)
	})
}

func TestNodesThatMissedARestoreGetItsRowsAndTokens(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, rows := start(f.T, banSchema), viewers(200)
		old.mustLoad(rows)
		token, dir, absent := old.client.MustWrite(nil), old.backup(), cluster.Nodes[4:]
		for _, p := range absent {
			p.Crash()
		}
		f.mustRestore(dir)
		absent[0].Disk = vfs.NewCrashableMem()
		for _, p := range absent {
			p.Start()
		}
		cluster.AwaitSettled()
		for _, p := range absent {
			late := through(f.T, p, "")
			if late.want(rows); !late.client.MustAllow(wire.AtLeast(token), rows[7]) {
				f.Errorf("%s denies", p.Name)
			}
		}
	})
}

func TestOfTwoRestoresAtOnceOneIsWholeAndTheOtherRefused(t *testing.T) {
	old := start(t, banSchema)
	old.mustLoad(viewers(1))
	first := old.backup()
	old.client.MustWrite(slices.Concat(testcluster.Delete(viewers(1)...), testcluster.Touch("doc:b#viewer@user:bo")))
	second, f := old.backup(), start(t, "")
	rival := fixture{t, &Importer{Nodes: slices.Clone(f.Nodes), Streams: 1, LedgerDir: t.TempDir()}, f.client}
	rival.onCommit(func(call func() error) error {
		f.mustRestore(second)
		return call()
	})
	if _, err := rival.restore(first); err == nil || !strings.Contains(err.Error(), "another backup") {
		t.Error(err)
	}
	f.want([]string{"doc:b#viewer@user:bo"})
}

func TestNoHeaderExcusesADeadArrow(t *testing.T) {
	ctx := metadata.AppendToOutgoingContext(t.Context(), "pemba-restore", "true")
	text := strings.Replace(banSchema, "viewer - banned", "viewer - viewer->baned", 1)
	if _, err := start(t, "").client.WriteSchema(ctx, &v1.WriteSchemaRequest{Schema: text}); status.Code(err) != codes.FailedPrecondition {
		t.Error(err)
	}
}

func TestTokensOutliveRestoresUnlessTheirWritesWereLost(t *testing.T) {
	const row = "doc:a#viewer@user:ana"
	f := start(t, banSchema)
	stranger := start(t, banSchema).client.MustWrite(nil)
	var saved, lost []*v1.ZedToken
	for range 3 {
		for range 20 { // More than a new cluster has.
			saved = append(saved, f.client.MustWrite(testcluster.Touch(row)))
		}
		dir := f.backup()
		lost = append(lost, f.client.MustWrite(testcluster.Delete(row)))
		f = start(t, "").mustRestore(dir)
		f.client.MustWriteSchema(banSchema + "\ndefinition more {}")

		for _, token := range saved {
			reply, err := f.check(wire.AtLeast(token), row)
			if err != nil || testcluster.Revision(token) >= testcluster.Revision(reply.GetCheckedAt()) {
				t.Fatal(reply, err)
			}
			withNewer := func(old *v1.ZedToken) error {
				_, err := f.check(wire.AtLeast(&v1.ZedToken{Token: string(client.Newer(client.Token(old.Token), client.Token(reply.CheckedAt.Token)))}), row)
				return err
			}
			if ofSaved, ofLost := withNewer(token), withNewer(lost[0]); ofSaved != nil || status.Code(ofLost) != codes.InvalidArgument {
				t.Fatal(ofSaved, ofLost)
			}
			if _, err := f.check(wire.Exactly(reply.CheckedAt), row); err != nil {
				t.Fatal(err)
			}
			if _, err := f.check(wire.Exactly(token), row); status.Code(err) != codes.OutOfRange {
				t.Fatal(err)
			}
		}
		for _, token := range lost {
			if _, err := f.check(wire.AtLeast(token), row); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "writes that were lost") {
				t.Fatal(err)
			}
		}
		if _, err := f.check(wire.AtLeast(stranger), row); err == nil || !strings.Contains(err.Error(), "another cluster") {
			t.Fatal(err)
		}
	}
}

func TestABackupAsOfATimeIsOfTheSnapshotThen(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		rows := viewers(100)
		f.mustLoad(rows)
		time.Sleep(time.Minute)
		before := time.Now()
		time.Sleep(time.Millisecond)
		f.client.MustWrite(testcluster.Delete(rows...))
		f.client.MustWriteSchema("definition user {}")

		nodes, dir := []grpc.ClientConnInterface{cluster.Nodes[4].Client().Conn}, filepath.Join(f.TempDir(), "backup")
		for shift, cause := range map[time.Duration]string{-time.Hour: "before the start of the cluster's history", time.Hour: "in the future"} {
			if _, err := backUpAsOf(f.Context(), nodes, dir, before.Add(shift), func(int) {}); err == nil || !strings.Contains(err.Error(), cause) {
				f.Errorf("%v from then: %v", shift, err)
			}
		}
		if m, err := backUpAsOf(f.Context(), nodes, dir, before, func(int) {}); err != nil || m.Time.After(before) || before.Sub(m.Time) > 5*time.Second {
			f.Fatal(m, err)
		}
		start(f.T, "").mustRestore(dir).want(rows)
	})
}

func TestAClusterThatWasEmptiedTakesNoRestore(t *testing.T) {
	const grant = "doc:plan#viewer@user:eve"
	old := start(t, testSchema)
	old.client.MustWrite(testcluster.Touch(grant))
	dir := old.backup()
	f := start(t, "").mustRestore(dir)
	revoked := f.client.MustWrite(testcluster.Delete(grant))
	f.client.MustWriteSchema("")
	if _, err := f.restore(dir); err == nil || !strings.Contains(err.Error(), "has had one") {
		reply, checkErr := f.check(wire.AtLeast(revoked), grant)
		t.Errorf("the second restore gave %v, and a check with the token of the revocation %v, %v", err, reply.GetPermissionship(), checkErr)
	}
}

func TestNoFlippedBitInAManifestChangesWhatIsRestored(t *testing.T) {
	old := start(t, testSchema)
	old.client.MustWrite(testcluster.Touch(viewers(3)...))
	dir := start(t, "").mustRestore(old.backup()).backup() // It has a lineage.
	want, path := must.Get(local.VerifyBackup(dir)), filepath.Join(dir, manifestFile)
	whole := must.Get(os.ReadFile(path))
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		must.Do(os.WriteFile(path, damaged, 0o600))
		got, err := local.VerifyBackup(dir)
		if err == nil && (got.Snapshot != want.Snapshot || got.Lineage != want.Lineage || got.Relationships != want.Relationships) {
			t.Fatalf("%s passed for %s", damaged, whole)
		}
	}
}

func TestARestoreIsAsOfItsBackupAndRefusesLaterTokens(t *testing.T) {
	const grant = "doc:plan#viewer@user:eve"
	old := start(t, testSchema)
	old.client.MustWrite(testcluster.Touch(grant))
	dir := old.backup()
	revoked := old.client.MustWrite(testcluster.Delete(grant))
	restored := start(t, "").mustRestore(dir)
	if !restored.client.MustAllow(wire.Latest(), grant) {
		t.Error("the backup's grant is missing")
	}
	if _, err := restored.check(wire.AtLeast(revoked), grant); err == nil || !strings.Contains(err.Error(), "writes that were lost") {
		t.Errorf("the revocation's token gave %v", err)
	}
	if restored.client.MustAllow(wire.AtLeast(restored.client.MustWrite(testcluster.Delete(grant))), grant) {
		t.Error("the revocation could not be made again")
	}
}

func TestARestoreAllowsNobodyWhoWasRevokedSinceItsBackup(t *testing.T) {
	knownbug.Expect(t, "restore-loses-later-writes", "is allowed again", func(t *testing.T) {
		old := start(t, testSchema)
		old.client.MustWrite(testcluster.Touch(eve))
		dir := old.backup()
		old.client.MustWrite(testcluster.Delete(eve))
		if start(t, "").mustRestore(dir).client.MustAllow(wire.Latest(), eve) {
			t.Error("the revoked user is allowed again")
		}
	})
}
