package archive

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/audit"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

const eve = "doc:plan#viewer@user:eve"

func (f fixture) keyed(key string) context.Context {
	return metadata.AppendToOutgoingContext(f.Context(), wire.IdempotencyKey, key)
}

func (f fixture) grantEve() (*v1.ZedToken, error) {
	return f.client.Write(f.keyed("grant"), testcluster.Touch(eve))
}

func (f fixture) grantAndRevokeEve() {
	must.Get(f.grantEve())
	f.client.MustWrite(testcluster.Delete(eve))
}

func (f fixture) wantHarmlessRetry(after string) {
	f.Helper()
	if f.client.MustAllow(wire.AtLeast(must.Get(f.grantEve())), eve) {
		f.Errorf("after %s, the retry of a grant undid its revocation", after)
	}
}

func (f fixture) wantRefusedRetry(after string) {
	f.Helper()
	if _, err := f.grantEve(); status.Code(err) != codes.FailedPrecondition || f.client.MustAllow(wire.Latest(), eve) {
		f.Errorf("after %s, the retry of a grant gave %v, or undid its revocation", after, err)
	}
}

func TestKeysOutliveEveryKindOfBackup(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &followed{fixture: through(t, cluster.Nodes[0], testSchema), cluster: cluster, dir: t.TempDir(), keep: 4 * time.Second}
		f.grantAndRevokeEve()
		start(t, "").mustRestore(f.backup()).wantHarmlessRetry("a single snapshot")
		f.follow()
		f.settle()
		f.restored(Until{}).wantHarmlessRetry("a backup that began later")
		first := f.list().bases[0]
		f.follow()
		f.cluster.Await("pruning", func() bool { return f.list().changes[0].after > first.revision })
		f.settle()
		restored := f.restored(Until{})
		start(t, "").mustRestore(restored.backup()).wantHarmlessRetry("pruning and a second restore")
	})
}

func TestASnapshotOfThePastHasNoLaterKeys(t *testing.T) {
	simulate(t, "", func(f fixture, cluster *testcluster.Cluster) {
		old, dir := start(f.T, testSchema), f.TempDir()
		old.mustLoad(viewers(200))
		old.grantAndRevokeEve()
		asOf := pastMoment()
		must.Get(old.client.Write(old.keyed("later"), testcluster.Delete(viewers(1)...)))
		for index := range 3 {
			must.Get(old.backUpPart(dir, asOf, index, 3))
		}
		_, errs := together(machines(f.T, cluster), func(i int, m fixture) (Totals, error) {
			if m.ID, m.Resume = "", false; i == 0 { // The machine that has the keys comes last.
				time.Sleep(10 * time.Second)
			}
			return m.Restore(m.Context(), must.Get(local.OpenPart(dir, Until{}, m.Member)))
		})
		for _, err := range errs {
			must.Do(err)
		}
		f.wantHarmlessRetry("a divided backup")
		must.Get(f.client.Write(f.keyed("later"), testcluster.Delete(viewers(1)...)))
		f.want(viewers(200)[1:])
	})
}

func TestABackupFromBeforeTheUpgradeKeepsWhatKeysItCanAndNamesTheRest(t *testing.T) {
	withFollower(t, testcluster.Options{Format: format.Level4}, 4*time.Second, func(f *followed) {
		began := f.list().bases[0].Time
		f.grantAndRevokeEve()
		time.Sleep(16 * time.Second)
		f.settle()
		f.restored(Until{}).wantHarmlessRetry("pruning")
		for dir, want := range map[string]string{f.dir: "keys of requests before " + began.Format(time.RFC3339Nano), f.backup(): "keys of its requests"} {
			if got := must.Get(local.Open(dir, Until{})).Warnings; len(got) != 1 || !strings.Contains(got[0], want) {
				f.Errorf("the warnings are %q, want %q", got, want)
			}
		}
		f.keep = time.Hour
		f.follow()
		f.cluster.RaiseFormat()
		time.Sleep(40 * time.Second)
		f.settle()
		if got := must.Get(local.Open(f.dir, Until{})).Warnings; len(got) > 0 {
			f.Errorf("after the upgrade, the warnings are %q", got)
		}
	})
}

func TestEveryKeyIsSavedThoughAVoterFailsBetweenPages(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		const count = 33_000 // More than a page.
		n := cluster.Nodes[0].Node
		var commits errgroup.Group
		commits.SetLimit(1000)
		for i := range count {
			p := change.Proposal{ReadAt: n.Replica.Head().Revision, Body: change.Body{Kind: change.Write}}
			copy(p.Key[:], fmt.Sprint(i))
			copy(p.ID[:], fmt.Sprint(i))
			commits.Go(func() error {
				_, err := n.Feed.Commit(t.Context(), p)
				return err
			})
		}
		must.Do(commits.Wait())
		saved, pages := map[change.IdempotencyKey]bool{}, 0
		must.Do(n.Feed.KeptKeys(t.Context(), must.Get(n.Replica.Sync(t.Context())).Revision, func(page []change.KeptKey) error {
			for _, k := range page {
				saved[k.Key] = true
			}
			if pages++; pages == 1 {
				for _, v := range cluster.Voters {
					v.Stop()
					v.Start()
					time.Sleep(5 * time.Second)
				}
			}
			return nil
		}))
		if len(saved) != count || pages != 3 {
			t.Errorf("%d keys came in %d pages, want %d in one and then two", len(saved), pages, count)
		}
	})
}

func TestTheOldestKeysAreLeftOutWithAWarning(t *testing.T) {
	now := time.Unix(1_000_000, 0).UTC()
	m := &Moment{Time: now, base: base{Manifest: Manifest{SHA256: map[string]string{keysFile: "sum"}}}}
	m.keysAt = map[int64]int{now.Unix(): 6, now.Unix() - 10: 6, now.Unix() - 20: 1, 5: 100}
	if m.chooseKeys(13, now); len(m.Warnings) > 0 || now.Sub(m.keysSince) < 24*time.Hour {
		t.Errorf("with room for a day's keys, those since %v are kept: %q", m.keysSince, m.Warnings)
	}
	if m.chooseKeys(10, now); len(m.Warnings) != 1 || now.Sub(m.keysSince) != 19*time.Second {
		t.Errorf("with less room, those since %v are kept: %q", m.keysSince, m.Warnings)
	}
}

// startWithClients starts a cluster whose further keys have their names as their secrets. It returns a way to call it with each.
func startWithClients(t *testing.T, schema string, names ...string) (fixture, func(name string) fixture) {
	return startWithClientsAnd(t, func(*node.Config) {}, schema, names...)
}

func startWithClientsAnd(t *testing.T, configure func(*node.Config), schema string, names ...string) (fixture, func(name string) fixture) {
	_, f, as := startClusterWithClients(t, testcluster.Options{}, configure, schema, names...)
	return f, as
}

func startClusterWithClients(
	t *testing.T, options testcluster.Options, configure func(*node.Config), schema string, names ...string,
) (*testcluster.Cluster, fixture, func(name string) fixture) {
	path, lines := filepath.Join(t.TempDir(), "keys"), ""
	for _, name := range names {
		lines += fmt.Sprintln(name, "read-write", name)
	}
	must.Do(os.WriteFile(path, []byte(lines), 0o600))
	options.Configure = func(c *node.Config) {
		c.Keys = must.Get(auth.NewKeyring(testcluster.Key, path))
		configure(c)
	}
	cluster := testcluster.Start(t, options)
	p := cluster.Nodes[0]
	f := through(t, p, schema)
	return cluster, f, func(name string) fixture {
		return fixture{t, f.Importer, testcluster.Connect(t, "passthrough:///"+p.Name, name, grpc.WithContextDialer(p.Dial))}
	}
}

func TestAKeyHoldsThoughItsClientHasAnotherNameAfterARestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		large := new(v1.ImportBulkRelationshipsRequest)
		for _, row := range viewers(loading.SmallRelationships + 1) {
			large.Relationships = append(large.Relationships, must.Get(wire.Relationship(tuple.MustParse(row))))
		}
		importLarge := func(f fixture, want codes.Code) {
			stream := must.Get(f.client.ImportBulkRelationships(f.keyed("import")))
			must.Do(stream.Send(large))
			if _, err := stream.CloseAndRecv(); status.Code(err) != want {
				t.Errorf("the import gave %v", err)
			}
		}
		old, as := startWithClients(t, testSchema, "app", "other")
		as("app").grantAndRevokeEve()
		small := old.backup()
		importLarge(as("app"), codes.OK)

		renamed, as := startWithClients(t, "", "web", "other")
		renamed.ChunkRows = 0
		renamed.mustRestore(old.backup()).client.MustWriteSchema(testSchema + "\ndefinition more {}")
		as("web").wantRefusedRetry("a change of name")
		importLarge(as("web"), codes.FailedPrecondition)

		renamed, _ = startWithClients(t, "", "web")
		again, as := startWithClients(t, "", "web", "newer")
		again.mustRestore(renamed.mustRestore(small).backup())
		as("newer").wantRefusedRetry("two restores")

		for caller, names := range map[string][]string{"other": {"other"}, "web": {"app", "web"}} {
			unclear, as := startWithClients(t, "", names...)
			unclear.mustRestore(small)
			if _, err := as(caller).grantEve(); status.Code(err) != codes.FailedPrecondition {
				t.Errorf("with the clients %q, the same request from %s gave %v", names, caller, err)
			}
			must.Get(as(caller).client.Write(unclear.keyed("grant"), testcluster.Touch(viewers(1)...)))
			unclear.want(viewers(1))
		}
		same, as := startWithClients(t, "", "app", "other")
		same.mustRestore(small)
		must.Get(as("other").grantEve())
		same.want([]string{eve})
	})
}

func TestAKeyHoldsThoughItsClientWasRemovedBeforeTheBackup(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		removed := false
		cluster, _, as := startClusterWithClients(t, testcluster.Options{Nodes: 2, Cells: 2}, func(c *node.Config) {
			if c.LogTail, c.History = time.Second, 10*time.Second; removed {
				c.Keys = must.Get(auth.NewKeyring(testcluster.Key, ""))
			}
		}, testSchema, "app")
		as("app").grantAndRevokeEve()
		cluster.AwaitTrimmed(must.Get(cluster.Nodes[0].Node.Feed.Probe(t.Context())))
		refilled := cluster.Nodes[1]
		refilled.Stop()
		removed, refilled.Disk = true, vfs.NewCrashableMem()
		refilled.Start()
		cluster.AwaitSettled()
		restored, as := startWithClients(t, "", "web")
		restored.mustRestore(through(t, refilled, "").backup())
		as("web").wantRefusedRetry("the removal of its client's key")
	})
}

func TestABackupFindsTheClientsFromBeforeAnUpgradeOrSaysThatItCannot(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		removed := false
		cluster, _, as := startClusterWithClients(t, testcluster.Options{}, func(c *node.Config) {
			if removed {
				c.Keys = must.Get(auth.NewKeyring(testcluster.Key, ""))
				// The fifth release's store has no series of authors.
				must.Do(c.FS.Remove(filepath.Join(c.Dir, "store", "seal")))
				comparer := *pebble.DefaultComparer
				comparer.Name = "pemba.anchors.1"
				options := &pebble.Options{FS: c.FS, Comparer: &comparer}
				options.Experimental.EnableColumnarBlocks = func() bool { return true } // As store.Config.ColumnBlocks says.
				db := must.Get(pebble.Open(filepath.Join(c.Dir, "store", "tuples"), options))
				must.Do(errors.Join(db.DeleteRange([]byte("Q"), []byte("R"), pebble.Sync), db.Close()))
			}
		}, testSchema, "app")
		as("app").grantAndRevokeEve()
		time.Sleep(10 * time.Second)
		upgraded := cluster.Nodes[0]
		upgraded.Stop()
		removed = true
		upgraded.Start()
		cluster.AwaitSettled()
		backup := through(t, upgraded, "").backup()
		wantLacking(t, "the backup", backup, false, false)
		restored, as := startWithClients(t, "", "web")
		restored.mustRestore(backup)
		as("web").wantRefusedRetry("an upgrade")

		n, said := upgraded.Node, false
		last := n.Replica.Head().Revision
		must.Do((&audit.Trail{Log: trimmedLog{n.Feed, last}, Replica: n.Replica}).ExportKeys(t.Context(), last, "", func(chunk *trail.Chunk) error {
			said = said || chunk.Last().Load.IsLack()
			return nil
		}))
		if !said {
			t.Error("without the trail, nothing is said to be lacking")
		}
	})
}

func TestANewClientsRevocationIsNotTakenForAGoneOnesRetry(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		old, as := startWithClients(t, testSchema, "app")
		must.Get(as("app").client.Write(old.keyed("offboard"), testcluster.Delete(eve)))
		old.client.MustWrite(testcluster.Touch(eve))
		restored, as := startWithClients(t, "", "web")
		restored.mustRestore(old.backup())
		if _, err := as("web").client.Write(restored.keyed("offboard"), testcluster.Delete(eve)); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("the revocation gave %v", err)
		}
	})
}

func TestARestoreIsResumedThoughTheParserMendsItsSchema(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.client.MustWriteSchema("definition user {}\r\ndefinition doc { relation viewer: user }")
		must.Get(f.client.Write(f.keyed("revoke"), testcluster.Delete(eve)))
		f.settle()
		restored := start(f.T, "")
		nodes := slices.Clone(restored.Nodes)
		restored.onCommit(func(func() error) error { return status.Error(codes.Internal, "killed") })
		if _, err := restored.restore(f.dir); err == nil {
			f.Fatal("the restore was not stopped")
		}
		restored.Nodes, restored.Resume = nodes, true
		if _, err := restored.restore(f.dir); err != nil {
			f.Fatal(err)
		}
		restored.want(viewers(20))
	})
}

func TestAnAbandonedRestoreIsNotReplacedThoughItsTrailIsGone(t *testing.T) {
	for _, hasHeir := range []bool{false, true} {
		t.Run(fmt.Sprint("with an heir: ", hasHeir), func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				granted := f.client.MustWrite(testcluster.Touch(eve))
				must.Get(f.client.Write(f.keyed("revoke"), testcluster.Delete(eve)))
				f.settle()
				cluster := testcluster.Start(f.T, testcluster.Options{})
				restored := through(f.T, cluster.Nodes[0], "")
				nodes := slices.Clone(restored.Nodes)
				if !hasHeir {
					restored.Nodes = []grpc.ClientConnInterface{heirless{nodes[0]}}
				}
				restored.onCommit(func(func() error) error { return status.Error(codes.Internal, "killed") })
				if _, err := restored.restore(f.dir); err == nil {
					f.Fatal("the restore was not stopped")
				}
				n, earlier := cluster.Nodes[0].Node, must.Get(local.Open(f.dir, Until{Token: granted.GetToken()}))
				head := must.Get(n.Replica.Sync(f.Context()))
				trimmed := &audit.Trail{Log: trimmedLog{n.Feed, head.Revision}, Replica: n.Replica}
				if err := trimmed.CheckNothingInherited(f.Context(), head, earlier.lineage); !errors.Is(err, change.ErrHeir) {
					f.Errorf("without the trail, an earlier moment gave %v", err)
				}
				must.Do(trimmed.CheckNothingInherited(f.Context(), head, head.Lineage))
				withdrawn := errors.New("the key was withdrawn")
				ctx := change.WithAuthor(f.Context(), adminKey{change.AuthorIn(f.Context()), &withdrawn})
				chunk := &trail.Chunk{Changes: []trail.Change{{Kind: change.Tick, Key: &trail.Key{Key: change.IdempotencyKey{1}}}}}
				if err := trimmed.Inherit(ctx, head, head.Lineage, chunk); !errors.Is(err, withdrawn) {
					f.Errorf("with a key that was withdrawn meanwhile, inheriting gave %v", err)
				}
				restored.Nodes, restored.Resume = nodes, true
				restored.mustRestore(f.dir).want(viewers(20))
			})
		})
	}
}

func TestARestoreThatBringsKeysIsNotReplacedEvenBeforeTheyArrive(t *testing.T) {
	old := start(t, testSchema)
	earlier := old.backup()
	old.grantAndRevokeEve()
	f := start(t, "")
	f.Nodes[0] = hooked{f.Nodes[0], func(method string, call func() error) error {
		if method != loading.InheritMethod {
			return call()
		}
		return errors.New("killed, with the call on its way")
	}}
	if _, err := f.restore(old.backup()); err == nil {
		t.Fatal("the restore was not stopped")
	}
	if _, err := f.restore(earlier); err == nil || !strings.Contains(err.Error(), "too far along") {
		t.Errorf("the restore of an earlier backup gave %v", err)
	}
}

// trimmedLog has an audit trail that begins after a revision.
type trimmedLog struct {
	audit.Log
	after tuple.Revision
}

func (l trimmedLog) Since(context.Context, tuple.Time) (tuple.Revision, bool, error) {
	return l.after, false, nil
}

func TestARetrysTokenIsLikeOneFromBeforeTheRestore(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		old := through(t, cluster.Nodes[0], testSchema)
		must.Get(old.grantEve())
		f := start(t, "").mustRestore(old.backup())
		again := must.Get(f.grantEve())
		_, exactErr := f.check(wire.Exactly(again), eve)
		_, watchErr := must.Get(f.client.Watch(f.Context(), &v1.WatchRequest{OptionalStartCursor: again})).Recv()
		if status.Code(exactErr) != codes.OutOfRange || status.Code(watchErr) != codes.OutOfRange || !f.client.MustAllow(wire.AtLeast(again), eve) {
			t.Errorf("as an exact snapshot the token gave %v, and in a watch %v", exactErr, watchErr)
		}
	})
}

// adminKey is an author whose key may be withdrawn.
type adminKey struct {
	change.Author
	withdrawn *error
}

func (adminKey) KeyName() string    { return "admin" }
func (k adminKey) Permitted() error { return *k.withdrawn }

func TestARequestFromAfterARestoreIsNoOtherClientsRetry(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		old, as := startWithClients(t, testSchema, "hr")
		as("hr").grantAndRevokeEve()
		restored, as := startWithClients(t, "", "hr", "security")
		restored.mustRestore(old.backup())
		for _, client := range []string{"hr", "security"} {
			restored.client.MustWrite(testcluster.Touch(eve))
			restored.client.MustWriteSchema(testSchema + "\ndefinition of_" + client + " {}")
			if _, err := as(client).client.Write(restored.keyed("offboard"), testcluster.Delete(eve)); err != nil || restored.client.MustAllow(wire.Latest(), eve) {
				t.Errorf("the revocation by %s was not applied: %v", client, err)
			}
		}
	})
}

func TestARequestFromAfterARestoreIsNoRetryOnceItHasLeftTheHistory(t *testing.T) {
	const history = time.Minute
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, _ *testcluster.Cluster) {
		old, as := startWithClients(t, testSchema, "hr")
		as("hr").grantAndRevokeEve()
		restored, as := startWithClientsAnd(t, func(c *node.Config) { c.History = history }, "", "hr", "security")
		restored.mustRestore(old.backup())
		for _, client := range []string{"hr", "security"} {
			restored.client.MustWrite(testcluster.Touch(eve))
			if _, err := as(client).client.Write(restored.keyed("offboard"), testcluster.Delete(eve)); err != nil || restored.client.MustAllow(wire.Latest(), eve) {
				t.Errorf("the revocation by %s was not applied: %v", client, err)
			}
			restored.client.MustWriteSchema(testSchema + "\ndefinition of_" + client + " {}")
			restored.client.MustWriteSchema(testSchema)
			time.Sleep(3 * history)
		}
		if _, err := as("security").grantEve(); status.Code(err) != codes.FailedPrecondition {
			t.Errorf("a request from before the restore gave %v under a new name", err)
		}
	})
}

func TestAKeyHoldsUnderAnotherNameAfterARestoreIntoAClusterOfTheOldestFormat(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Oldest}, func(t *testing.T, cluster *testcluster.Cluster) {
		old, as := startWithClients(t, testSchema, "app")
		as("app").grantAndRevokeEve()
		restored, backup := through(t, cluster.Nodes[0], ""), old.backup()
		if _, err := restored.mustRestore(backup).grantEve(); restored.client.MustAllow(wire.Latest(), eve) {
			t.Errorf("the retry of a grant undid its revocation (%v)", err)
		}
	})
}

func TestARestoreThatLeftNoHeirCanBeResumed(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.grantAndRevokeEve()
		f.settle()
		restored := start(f.T, "")
		nodes := slices.Clone(restored.Nodes)
		restored.Nodes = []grpc.ClientConnInterface{heirless{nodes[0]}}
		restored.onCommit(func(func() error) error { return errors.New("killed") })
		if _, err := restored.restore(f.dir); err == nil || !strings.Contains(err.Error(), "killed") {
			f.Fatalf("the restore that was to be killed gave %v", err)
		}
		restored.Nodes, restored.Resume = nodes, true
		restored.mustRestore(f.dir).wantHarmlessRetry("a resumed restore")
		want := must.Get(f.restored(Until{}).trail(trail.ListMethod, trail.Request{}))
		if got := must.Get(restored.trail(trail.ListMethod, trail.Request{})); len(got) != len(want) {
			f.Errorf("the trail is %v, and that of an unbroken restore is %v", got, want)
		}
	})
}
