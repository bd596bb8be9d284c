package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
)

func (f fixture) runJob(name string, rows ...string) (Totals, error) {
	job := fixture{f.T, new(*f.Importer), f.client}
	job.ID, job.Resume, job.Overwrite, job.LedgerDir = name, true, true, f.TempDir()
	return job.load(rows)
}

func TestANameIsCommittedOnceAcrossRestores(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		const later = "doc:menu#viewer@user:eve"
		must.Get(f.runJob("monday", eve))
		f.mustLoad([]string{later}) // It is small, and has no name.
		revoked := f.client.MustWrite(testcluster.Delete(eve, later))
		snapshot := f.backup()
		must.Get(f.runJob("tuesday", eve, later))
		f.settle()
		fromChanges := f.restored(Until{Token: revoked.GetToken()})
		for name, restored := range map[string]fixture{
			"a snapshot": start(f.T, "").mustRestore(snapshot), "changes": fromChanges, "two restores": start(f.T, "").mustRestore(fromChanges.backup()),
		} {
			if totals, err := restored.runJob("monday", eve); err != nil || !totals.Repeated {
				f.Errorf("after %s, the repeat of a job gave %+v and %v", name, totals, err)
			}
			if _, err := restored.runJob("monday", later); !errors.Is(err, errIDUsed) {
				f.Errorf("after %s, other rows under its name gave %v", name, err)
			}
			if _, err := restored.runJob("renamed", later); !errors.Is(err, errCannotResume) {
				f.Errorf("after %s, the rows of a run with no name gave %v", name, err)
			}
			restored.want(viewers(20))
			if totals, err := restored.runJob("tuesday", eve, later); err != nil || totals.Repeated {
				f.Errorf("after %s, a job that the backup lacks gave %+v and %v", name, totals, err)
			}
			if listed := fmt.Sprint(must.Get(restored.trail(trail.ListMethod, trail.Request{}))); strings.Contains(listed, revoked.GetToken()) != (name == "changes") {
				f.Errorf("after %s, the trail is %s", name, listed)
			}
		}
	})
}

func TestADividedBackupKeepsTheNames(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, dir := start(f.T, testSchema), f.TempDir()
		must.Get(old.runJob("monday", eve))
		old.client.MustWrite(append(testcluster.Delete(eve), testcluster.Touch(viewers(50)...)...))
		asOf := pastMoment()
		for index := range 3 {
			must.Get(old.backUpPart(dir, asOf, index, 3))
		}
		_, errs := together(machines(f.T, cluster), func(_ int, m fixture) (Totals, error) {
			m.ID, m.Resume = "", false
			return m.Restore(m.Context(), must.Get(OpenPart(dir, Until{}, m.Member)))
		})
		must.Do(errors.Join(errs...))
		must.Get(f.runJob("monday", eve))
		f.want(viewers(50))
	})
}

func TestARestoredClusterResumesNoChangedRows(t *testing.T) {
	f, rows := start(t, "").mustRestore(start(t, testSchema).backup()), viewers(300)
	f.failAfter(rows[:200])
	f.Resume = true
	if _, err := f.load(rows); !errors.Is(err, errMayHaveCommitted) {
		t.Errorf("the mended run gave %v", err)
	}
}

func TestARestoreThatWasReplacedLeavesNoNames(t *testing.T) {
	old := start(t, testSchema)
	must.Get(old.runJob("monday", viewers(1)...))
	earlier := old.backup()
	must.Get(old.runJob("tuesday", eve))
	f := start(t, "")
	f.onCommit(func(func() error) error { return errors.New("killed") })
	if _, err := f.restore(old.backup()); err == nil {
		t.Fatal("the restore was not stopped")
	}
	f.mustRestore(earlier).client.MustWrite(testcluster.Delete(viewers(1)...))
	must.Get(f.runJob("monday", viewers(1)...))
	must.Get(f.runJob("tuesday", eve))
	f.want([]string{eve})
}

func TestANameOutlivesTheRestoreOfABackupFromBeforeTheUpgrade(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "restore-forgets-names", "undid a revocation", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, cluster *testcluster.Cluster) {
			old := through(t, cluster.Nodes[0], testSchema)
			must.Get(old.runJob("monday", eve))
			old.client.MustWrite(testcluster.Delete(eve))
			restored := start(t, "").mustRestore(old.backup())
			if _, err := restored.runJob("monday", eve); restored.client.MustAllow(wire.Latest(), eve) {
				t.Errorf("the repeat of a job undid a revocation (%v)", err)
			}
		})
	})
}

func TestARestoreWithNamesWaitsForTheUpgrade(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		must.Get(f.runJob("monday", eve))
		f.client.MustWrite(testcluster.Delete(eve))
		f.settle()
		for _, dir := range []string{f.dir, f.backup()} {
			cluster := testcluster.Start(f.T, testcluster.Options{Format: format.Level4})
			restored := through(f.T, cluster.Nodes[0], "")
			if _, err := restored.restore(dir); err == nil || !strings.Contains(err.Error(), "names of imports") {
				f.Fatalf("during the upgrade, the restore gave %v", err)
			}
			cluster.RaiseFormat()
			must.Get(restored.mustRestore(dir).runJob("monday", eve))
			restored.want(viewers(20))
		}
	})
}

// fifthRelease is a node that reads of a BeginRestore only what that release does.
type fifthRelease struct{ grpc.ClientConnInterface }

func (n fifthRelease) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method == loading.BeginRestoreMethod {
		var begin loading.BeginRestore
		must.Do(json.Unmarshal(request.(*wrapperspb.BytesValue).GetValue(), &begin))
		request = must.Get(loading.Encode(loading.BeginRestore{Backup: begin.Backup, Schema: begin.Schema}))
	}
	return n.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func TestNoOldNodeBeginsARestoreThatBringsKeys(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		for name, caller := range map[string]string{"renamed": "app", "not renamed": ""} {
			old, as := startWithClients(t, testSchema, strings.Fields(caller)...)
			if caller != "" {
				old = as(caller)
			}
			old.grantAndRevokeEve()
			p := testcluster.Start(t, testcluster.Options{Format: format.Level4}).Nodes[0]
			f := through(t, p, "")
			f.Nodes = []grpc.ClientConnInterface{fifthRelease{f.Nodes[0]}, f.Nodes[0]}
			if _, err := f.restore(old.backup()); (err != nil) != (name == "renamed") || must.Get(p.Node.Replica.Sync(t.Context())).Restoring {
				t.Errorf("with a client that is %s, the restore gave %v", name, err)
			}
		}
	})
}

func TestNoEarlierReleaseReadsABackupThatHasKeys(t *testing.T) {
	const newestOfFifthRelease = 2
	if m := must.Get(VerifyBackup(start(t, testSchema).backup())); !m.hasKeys() || m.Format <= newestOfFifthRelease {
		t.Errorf("the backup is %+v", m)
	}
}
