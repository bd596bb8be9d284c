package archive

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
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
