package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/protocol/loading"
)

func (f fixture) backUpPart(dir string, asOf time.Time, index, of int) (Manifest, error) {
	return local.BackUpPart(f.Context(), f.Nodes, dir, loading.Backup{AsOf: asOf}, loading.Member{Index: index, Of: of}, func(int) {})
}

// pastMoment returns a time at which all that has been written was there, and which the log's time has passed.
func pastMoment() time.Time {
	time.Sleep(5 * time.Second)
	defer time.Sleep(5 * time.Second)
	return time.Now()
}

func TestADividedBackupIsRestoredByOneMachineOrSeveral(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, rows, dir, saved := start(f.T, testSchema), viewers(300), f.TempDir(), 0
		old.mustLoad(rows)
		asOf := pastMoment()
		for index := range 5 {
			saved += must.Get(old.backUpPart(dir, asOf, index, 5)).Relationships
			old.client.MustWrite(testcluster.Delete(rows[50*index : 50*index+50]...))
		}
		if saved != len(rows) {
			f.Errorf("the parts have %d rows", saved)
		}
		start(f.T, "").mustRestore(dir).want(rows)
		_, errs := together(machines(f.T, cluster), func(_ int, m fixture) (Totals, error) {
			m.ID, m.Resume = "", false
			return m.Restore(m.Context(), must.Get(local.OpenPart(dir, Until{}, m.Member)))
		})
		must.Do(errors.Join(errs...))
		f.want(rows)
	})
}

func TestAKilledPartCanBeRunAgain(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f, dir, first := through(t, cluster.Nodes[0], testSchema), t.TempDir(), loading.Member{Of: 2}
		f.mustLoad(viewers(30))
		asOf := pastMoment()
		must.Get(f.backUpPart(dir, asOf, 0, 2))
		must.Do(os.Rename(filepath.Join(partDir(dir, first), manifestFile), filepath.Join(partDir(dir, first), unfinishedFile)))
		var beside error
		must.Get(local.BackUpPart(f.Context(), f.Nodes, dir, loading.Backup{AsOf: asOf}, first, func(int) { _, beside = f.backUpPart(dir, asOf, 0, 2) }))
		if beside == nil || !strings.Contains(beside.Error(), "another backup is writing") {
			f.Errorf("a run beside another gave %v", beside)
		}
		if _, err := f.backUpPart(dir, asOf, 0, 2); err == nil || !strings.Contains(err.Error(), "is a finished part") {
			f.Errorf("a run over a finished part gave %v", err)
		}
		must.Get(f.backUpPart(dir, asOf, 1, 2))
		start(t, "").mustRestore(dir).want(viewers(30))
	})
}

func TestPartsThatAreNotOneWholeBackupAreRefused(t *testing.T) {
	simulate(t, testSchema, func(f fixture, _ *testcluster.Cluster) {
		wantError := func(want string, err error) {
			f.Helper()
			if err == nil || !strings.Contains(err.Error(), want) {
				f.Errorf("got %v, want %q", err, want)
			}
		}
		open := func(dir string, index, of int) error {
			_, err := local.OpenPart(dir, Until{}, loading.Member{Index: index, Of: of})
			return err
		}
		first, second, dir, otherDir := loading.Member{Of: 2}, loading.Member{Index: 1, Of: 2}, f.TempDir(), f.TempDir()
		must.Get(f.backUpPart(dir, pastMoment(), 0, 2))
		wantError("part-2-of-2 is not a finished backup", open(dir, 0, 1))
		wantError("only part 1/2", open(partDir(dir, first), 0, 1))
		wantError("at most 2 machines", open(dir, 0, 3))
		wantError("was not divided", open(f.backup(), 0, 2))

		f.mustLoad(viewers(5))
		_, err := f.backUpPart(dir, time.Now().Add(time.Second), 1, 2)
		wantError("before the cluster's", err)
		_, err = f.backUpPart(dir, pastMoment(), 1, 2)
		wantError("different backups", err)
		must.Get(f.backUpPart(otherDir, pastMoment(), 1, 2))
		must.Do(os.Rename(partDir(otherDir, second), partDir(dir, second)))
		wantError("different backups", open(dir, 0, 1))
		must.Do(os.Rename(partDir(dir, first), partDir(otherDir, second)))
		wantError("does not hold part 2/2", open(otherDir, 1, 2))
	})
}

func TestMachinesWithPartsOfDifferentBackupsAreAllRefused(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, rows := start(f.T, testSchema), viewers(30)
		backUp := func(asOf time.Time, of int) string {
			dir := f.TempDir()
			for index := range of {
				must.Get(old.backUpPart(dir, asOf, index, of))
			}
			return dir
		}
		earlier := backUp(pastMoment(), 3)
		old.mustLoad(rows)
		asOf := pastMoment()
		right := backUp(asOf, 3)
		restore := func(dirs ...string) []error {
			ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
			defer cancel()
			_, errs := together(machines(f.T, cluster), func(i int, m fixture) (Totals, error) {
				m.ID = ""
				return m.Restore(ctx, must.Get(local.OpenPart(dirs[i], Until{}, m.Member)))
			})
			return errs
		}
		for _, other := range []string{earlier, backUp(asOf, 4)} {
			for i, err := range restore(right, other, right) {
				if err == nil || !strings.Contains(err.Error(), "different backups") {
					f.Errorf("machine %d gave %v", i, err)
				}
			}
		}
		must.Do(errors.Join(restore(right, right, right)...))
		f.want(rows)
	})
}

func TestAPartThatCouldNotBeRestoredWithTheOthersIsRefusedBeforeItsRowsAreWritten(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f, dir := through(t, cluster.Nodes[0], testSchema), t.TempDir()
		f.mustLoad(viewers(30))
		asOf, later := pastMoment(), pastMoment()
		right := encrypted(t, local, must.Get(age.GenerateHybridIdentity()))
		take := func(s Storage, asOf time.Time, index int) (rows int, err error) {
			_, err = s.BackUpPart(f.Context(), f.Nodes, dir, loading.Backup{AsOf: asOf}, loading.Member{Index: index, Of: 2}, func(n int) { rows = n })
			return rows, err
		}
		must.Get(take(right, asOf, 0))
		for want, wrong := range map[string]struct {
			in   Storage
			asOf time.Time
		}{
			"give --encryption-key": {local, asOf},
			"identity":              {encrypted(t, local, must.Get(age.GenerateHybridIdentity())), asOf},
			"different backups":     {right, later},
		} {
			if rows, err := take(wrong.in, wrong.asOf, 1); rows > 0 || err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("it wrote %d rows and gave %v, want %q", rows, err, want)
			}
		}
		must.Get(take(right, asOf, 1))
		f.wantRestored(right, dir, Until{}, viewers(30))
	})
}
