package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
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
			return m.Restore(m.Context(), must.Get(local.OpenPart(dir, Until{}, m.Member)))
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

// midUpgrade returns a cluster at format 4 in which a job's grant has been revoked.
func midUpgrade(t *testing.T) fixture {
	old := through(t, testcluster.Start(t, testcluster.Options{Format: format.Level4}).Nodes[0], testSchema)
	must.Get(old.runJob("monday", eve))
	old.client.MustWrite(testcluster.Delete(eve))
	return old
}

func (f fixture) backupThrough(nodes ...grpc.ClientConnInterface) string {
	dir := filepath.Join(f.TempDir(), "backup")
	must.Get(backUpAsOf(f.Context(), nodes, dir, time.Time{}, func(int) {}))
	return dir
}

func wantHarmlessRepeat(t *testing.T, backup string) {
	restored := start(t, "").mustRestore(backup)
	if _, err := restored.runJob("monday", eve); restored.client.MustAllow(wire.Latest(), eve) {
		t.Errorf("the repeat of a job undid a revocation (%v)", err)
	}
}

func TestANameOutlivesTheRestoreOfABackupFromDuringTheUpgrade(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		dir := midUpgrade(t).backup()
		wantHarmlessRepeat(t, dir)
		if m := must.Get(local.VerifyBackup(dir)); m.Format != backupFormat {
			t.Errorf("the fifth release could not restore a backup of format %d", m.Format)
		}
		must.Do(os.WriteFile(filepath.Join(dir, "import-names"), nil, 0o600))
		if _, err := local.Open(dir, Until{}); err == nil {
			t.Error("a backup that has lost its names passes for sound")
		}
	})
}

func TestANameOutlivesTheRestoreOfABackupFromBeforeTheUpgrade(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "restore-forgets-names", "undid a revocation", func(t *testing.T) {
		testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
			old := midUpgrade(t)
			wantHarmlessRepeat(t, old.backupThrough(fifthRelease{old.Nodes[0]}))
		})
	})
}

// balancer sends calls to one node, and streams to another.
type balancer struct{ calls, streams grpc.ClientConnInterface }

func (b balancer) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return b.calls.Invoke(ctx, method, request, reply, options...)
}

func (b balancer) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return b.streams.NewStream(ctx, desc, method, options...)
}

func TestARestoreSaysIfItsBackupLacksTheNames(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		f := midUpgrade(t)
		upgraded, old := f.Nodes[0], fifthRelease{f.Nodes[0]}
		for dir, lacks := range map[string]bool{
			f.backupThrough(old): true, f.backupThrough(balancer{upgraded, old}): true, f.backupThrough(balancer{upgraded, old}, upgraded): false,
		} {
			if got := fmt.Sprint(must.Get(local.Open(dir, Until{})).Warnings); strings.Contains(got, "names of some imports") != lacks {
				t.Errorf("that the backup lacks the names is %v, and its warnings are %s", lacks, got)
			}
		}
	})
}

func wantLacking(t *testing.T, what, backup string, names, keys bool) {
	t.Helper()
	got := fmt.Sprint(must.Get(local.Open(backup, Until{})).Warnings)
	if strings.Contains(got, "names of some imports") != names || strings.Contains(got, "the idempotency keys of") != keys {
		t.Errorf("that %s lacks names is %v, and keys %v, but its warnings are %s", what, names, keys, got)
	}
}

func TestASecondRestoreSaysWhatTheFirstLacked(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		old := midUpgrade(t)
		lacking, whole := old.backupThrough(fifthRelease{old.Nodes[0]}), start(t, testSchema).backup()
		for range 2 {
			lacking, whole = start(t, "").mustRestore(lacking).backup(), start(t, "").mustRestore(whole).backup()
			wantLacking(t, "the heir of an old backup", lacking, true, true)
			wantLacking(t, "the heir of a whole one", whole, false, false)
		}
		later := must.Get(momentOf(base{dir: lacking}))
		later.Time = later.Time.Add(trail.KeyLife + 2*time.Second)
		if later.chooseKeys(maxInheritedKeys, later.Time); len(later.Warnings) != 1 || !strings.Contains(later.Warnings[0], "names") {
			t.Errorf("once those keys would have expired, the warnings are %q", later.Warnings)
		}
	})
}

func TestABackupSaysThatARestoreBeforeTheUpgradeKeptNoNames(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, c *testcluster.Cluster) {
		old := midUpgrade(t)
		restored := through(t, c.Nodes[0], "")
		restored.Nodes = []grpc.ClientConnInterface{heirless{restored.Nodes[0]}}
		restored.mustRestore(old.backupThrough(fifthRelease{old.Nodes[0]}))
		wantLacking(t, "the restored cluster's backup", restored.backup(), true, true)
		c.RaiseFormat()
		if got := fmt.Sprint(must.Get(local.Open(restored.backup(), Until{})).Warnings); !strings.Contains(got, "names") || !strings.Contains(got, "idempotency keys") {
			t.Errorf("after the upgrade, the warnings are %s", got)
		}
	})
}

func TestAnImportThatIsFollowedWithNoNameDuringTheUpgradeMayHaveHadOne(t *testing.T) {
	for level, warns := range map[format.Level]bool{format.Level4: true, format.Level5: false} {
		t.Run(fmt.Sprint("format ", level), func(t *testing.T) {
			withFollower(t, testcluster.Options{Format: level}, time.Hour, func(f *followed) {
				large := new(v1.ImportBulkRelationshipsRequest)
				for _, row := range viewers(loading.SmallRelationships + 1) {
					large.Relationships = append(large.Relationships, must.Get(wire.Relationship(tuple.MustParse(row+"x"))))
				}
				stream := must.Get(f.client.ImportBulkRelationships(f.Context()))
				must.Do(stream.Send(large))
				must.Get(stream.CloseAndRecv())
				f.settle()
				if got := fmt.Sprint(must.Get(local.Open(f.dir, Until{})).Warnings); strings.Contains(got, "names of some imports") != warns {
					f.Errorf("the warnings are %s", got)
				}
			})
		})
	}
}

func TestAnOldFollowerGetsNoBaseThatWouldLetItPruneNames(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, cluster *testcluster.Cluster) {
		nextBase := func(f fixture) error {
			_, err := loading.Client{Conn: f.Nodes[0]}.Backup(t.Context(), loading.Backup{After: f.client.MustWrite(nil).GetToken(), Exactly: true})
			return err
		}
		must.Do(nextBase(start(t, testSchema)))
		f := through(t, cluster.Nodes[0], testSchema)
		must.Get(f.runJob("monday", eve))
		must.Do(nextBase(f))
		cluster.RaiseFormat()
		if err := nextBase(f); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("after the upgrade, the old program's request for another base gave %v", err)
		}
		must.Get(loading.Client{Conn: f.Nodes[0]}.Backup(t.Context(), loading.Backup{}))
	})
}

// fifthRelease is a node that reads of a BeginRestore only what that release does, and gives a backup no keys or names.
type fifthRelease struct{ grpc.ClientConnInterface }

func (n fifthRelease) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if method == trail.KeysMethod {
		return nil, status.Error(codes.Unimplemented, "unknown method")
	}
	return n.ClientConnInterface.NewStream(ctx, desc, method, options...)
}

func (n fifthRelease) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method == loading.BeginRestoreMethod {
		var begin loading.BeginRestore
		must.Do(json.Unmarshal(request.(*wrapperspb.BytesValue).GetValue(), &begin))
		request = must.Get(loading.Encode(loading.BeginRestore{Backup: begin.Backup, Schema: begin.Schema}))
	}
	err := n.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	if err == nil && method == loading.BackupMethod {
		var snapshot loading.Snapshot
		encoded := reply.(*wrapperspb.BytesValue)
		must.Do(json.Unmarshal(encoded.GetValue(), &snapshot))
		snapshot.OffersKeys, snapshot.OffersLoads = false, false
		encoded.Value = must.Get(json.Marshal(snapshot))
	}
	return err
}

func TestNoOldNodeBeginsARestoreThatBringsKeys(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		for name, caller := range map[string]string{"renamed": "app", "not renamed": ""} {
			old, as := startWithClients(t, testSchema, strings.Fields(caller)...)
			if caller != "" {
				old = as(caller)
			}
			old.grantAndRevokeEve()
			p := testcluster.Start(t, testcluster.Options{}).Nodes[0]
			f := through(t, p, "")
			f.Nodes = []grpc.ClientConnInterface{fifthRelease{f.Nodes[0]}, f.Nodes[0]}
			if _, err := f.restore(old.backup()); err != nil || must.Get(p.Node.Replica.Sync(t.Context())).Heir.Clients == "" {
				t.Errorf("with a client that is %s, the restore gave %v", name, err)
			}
		}
	})
}

// heirless leaves what a restore below format 5 left: the keys of a backup, but no change.Heir and no names of imports.
type heirless struct{ grpc.ClientConnInterface }

func (h heirless) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	if method != loading.InheritMethod {
		return fifthProgram(h).Invoke(ctx, method, request, reply, options...)
	}
	var inherit loading.Inherit
	must.Do(json.Unmarshal(request.(*wrapperspb.BytesValue).GetValue(), &inherit))
	chunk := must.Get(trail.DecodeChunk(inherit.Chunk))
	for i := range chunk.Changes {
		chunk.Changes[i].Load = loading.ID{}
	}
	inherit.Chunk = chunk.Encode()
	return h.ClientConnInterface.Invoke(ctx, method, must.Get(loading.Encode(inherit)), reply, options...)
}

// fifthProgram sends of a restore only what that release's program does.
type fifthProgram struct{ grpc.ClientConnInterface }

func (p fifthProgram) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	switch method {
	case loading.BeginRestoreMethod:
		var begin loading.BeginRestore
		must.Do(json.Unmarshal(request.(*wrapperspb.BytesValue).GetValue(), &begin))
		request = must.Get(loading.Encode(loading.BeginRestore{Backup: cmp.Or(begin.Backup, begin.HeirOf), Schema: begin.Schema}))
	case loading.InheritMethod:
		var inherit loading.Inherit
		must.Do(json.Unmarshal(request.(*wrapperspb.BytesValue).GetValue(), &inherit))
		request = must.Get(loading.Encode(loading.Inherit{Backup: inherit.Backup, Chunk: inherit.Chunk}))
	}
	return p.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
}

func TestTheOldProgramLeavesARestoreThatBringsKeysToTheNew(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		byOldProgram := func() (fixture, error) {
			f.settle()
			restored := start(f.T, "")
			nodes := restored.Nodes
			restored.Nodes = []grpc.ClientConnInterface{fifthProgram{nodes[0]}}
			_, err := restored.restore(f.dir)
			restored.Nodes, restored.Resume = nodes, true
			return restored, err
		}
		f.client.MustWrite(testcluster.Delete(eve))
		must.Get(byOldProgram())
		f.follow()
		f.grantAndRevokeEve()
		restored, err := byOldProgram()
		if err == nil || !strings.Contains(err.Error(), "whose idempotency keys") {
			f.Fatalf("with keys, the old program's restore gave %v", err)
		}
		restored.mustRestore(f.dir).wantHarmlessRetry("a restore that the old program began")
	})
}

func TestNoEarlierReleaseReadsABackupThatHasKeys(t *testing.T) {
	const newestOfFifthRelease = 2
	if m := must.Get(local.VerifyBackup(start(t, testSchema).backup())); !m.hasKeys() || m.Format <= newestOfFifthRelease {
		t.Errorf("the backup is %+v", m)
	}
}

func TestInheritedNamesAreNoTrail(t *testing.T) {
	old := start(t, testSchema)
	must.Get(old.runJob("monday", eve))
	revoked := old.client.MustWrite(testcluster.Delete(eve))
	restored := start(t, "").mustRestore(old.backup())
	if listed, err := restored.trail(trail.ListMethod, trail.Request{Last: revoked.GetToken()}); status.Code(err) != codes.OutOfRange {
		t.Errorf("the changes that the backup lacks were listed as %v, with %v", listed, err)
	}
}
