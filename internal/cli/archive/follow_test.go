package archive

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/changing"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// followed is a cluster with a continuous backup.
type followed struct {
	// skew is how far the follower's clock is ahead of the test's.
	skew atomic.Int64
	fixture
	cluster *testcluster.Cluster
	dir     string
	keep    time.Duration
	// stop ends the follower, and returns what it ended with.
	stop func() error
}

func withFollower(t *testing.T, options testcluster.Options, keep time.Duration, test func(*followed)) {
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &followed{fixture: through(t, cluster.Nodes[0], testSchema), cluster: cluster, dir: filepath.Join(t.TempDir(), "live"), keep: keep}
		for _, p := range cluster.Nodes[1:] {
			f.Nodes = append(f.Nodes, p.Client().Conn)
		}
		f.client.MustWrite(testcluster.Touch(viewers(20)...))
		f.follow()
		time.Sleep(time.Second)
		test(f)
	})
}

func (f *followed) follower() *Follower {
	return &Follower{Nodes: f.Nodes, Dir: f.dir, Keep: f.keep, Logger: slog.New(slog.NewTextHandler(f.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))}
}

func (f *followed) follow() {
	ctx, cancel := context.WithCancel(f.Context())
	ended := make(chan error, 1)
	follower := f.follower()
	follower.now = func() time.Time { return time.Now().Add(time.Duration(f.skew.Load())) }
	go func() { ended <- follower.Run(ctx) }()
	stop := sync.OnceValue(func() error {
		cancel()
		return <-ended
	})
	f.stop = stop
	f.Cleanup(func() { _ = stop() })
}

// settle gives the follower time to catch up, and stops it.
func (f *followed) settle() {
	f.Helper()
	time.Sleep(2 * time.Second)
	if err := f.stop(); err != nil {
		f.Fatal(err)
	}
}

func (f *followed) restored(until Until) fixture {
	f.Helper()
	restored := start(f.T, "")
	if _, err := restored.restoreUntil(f.dir, until); err != nil {
		f.Fatal(err)
	}
	return restored
}

func (f fixture) rowsAt(at *v1.ZedToken) (rows []string) {
	f.Helper()
	err := export(f.Context(), f.Nodes, at, func(lines []byte, _ int) error {
		rows = append(rows, strings.Fields(string(lines))...)
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	return rows
}

func (f *followed) changesFiles() []string {
	return must.Get(filepath.Glob(filepath.Join(f.dir, "changes-*")))
}

// bulky returns rows that an import stages, and that take several chunks of a backup.
func bulky() []string {
	rows := viewers(90)
	for i := range 50 {
		rows[i] += `[near:{"place":"` + strings.Repeat("x", 24_000) + `"}]`
	}
	return rows
}

func TestRowsThatALaterSchemaDroppedAreNotRestored(t *testing.T) {
	for _, inBase := range []bool{false, true} {
		t.Run(fmt.Sprint("in the base: ", inBase), func(t *testing.T) {
			withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
				soon := "[near][expiration:" + time.Now().Add(8*time.Second).UTC().Format(time.RFC3339) + "]"
				f.client.MustWrite(testcluster.Touch("doc:0#viewer@user:ana"+soon, "doc:1#viewer@user:ana[near]"))
				if inBase {
					f.settle()
					f.dir = f.TempDir()
					f.follow()
					time.Sleep(time.Second)
				}
				f.client.MustWrite(testcluster.Touch("doc:1#viewer@user:ana"))
				time.Sleep(10 * time.Second)
				f.client.MustWriteSchema("definition user {}\ndefinition doc { relation viewer: user }")
				f.settle()
				f.restored(Until{}).want(viewers(20)[1:])
			})
		})
	}
}

func (f fixture) trail(method string, request trail.Request) (lines []string, _ error) {
	stream := must.Get(f.client.Conn.NewStream(f.Context(), &grpc.StreamDesc{ServerStreams: true}, method))
	_ = stream.SendMsg(must.Get(loading.Encode(request)))
	for {
		e, err := loading.Receive[trail.Entry](stream.RecvMsg)
		if errors.Is(err, io.EOF) {
			return lines, nil
		} else if err != nil {
			return nil, err
		}
		if isRestores := e.Kind == trail.Schema && e.Key == ""; e.Kind != trail.Gap && !isRestores {
			lines = append(lines, fmt.Sprint(e))
		}
	}
}

func TestARestoredTrailKeepsTheFiltersOfAChange(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		selection := trail.Request{Subject: "user:bo", Since: time.Now()}
		offboard := &changing.ChangeRequest{DeleteObjects: []*v1.ObjectReference{{ObjectType: "user", ObjectId: "bo"}}}
		must.Get(changing.NewChangeServiceClient(f.client.Conn).Change(f.Context(), offboard))
		before := must.Get(f.trail(trail.ListMethod, selection))
		f.settle()
		if after := must.Get(f.restored(Until{}).trail(trail.ListMethod, selection)); len(after) != 1 || !slices.Equal(after, before) {
			f.Errorf("the trail is\n%q, and before the restore it was\n%q", after, before)
		}
	})
}

func TestTheAuditOfAnObjectListsChangesOfSchema(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		since := time.Now()
		written := must.Get(f.client.WriteSchema(f.Context(), &v1.WriteSchemaRequest{Schema: testSchema + "\ndefinition team {}"})).WrittenAt.Token
		f.settle()
		for _, cluster := range []fixture{f.fixture, f.restored(Until{})} {
			for _, selection := range []trail.Request{{Object: "doc:none", Since: since}, {Subject: "user:nobody", Since: since}} {
				if lines := must.Get(cluster.trail(trail.ListMethod, selection)); !strings.Contains(fmt.Sprint(lines), written) {
					f.Errorf("%+v lists only %q", selection, lines)
				}
			}
			if _, err := cluster.trail(trail.ListMethod, trail.Request{Object: "dco", Since: since}); err == nil {
				f.Error("a change of schema has hidden that the type is misspelt")
			}
		}
	})
}

func TestARestoredClusterKeepsTheKeysAndTheTrail(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		const row, late = "doc:a#viewer@user:bo", "doc:late#viewer@user:bo"
		keyed := func(key string) context.Context {
			return metadata.AppendToOutgoingContext(f.Context(), wire.IdempotencyKey, key)
		}
		offboard := &v1.DeleteRelationshipsRequest{RelationshipFilter: &v1.RelationshipFilter{OptionalSubjectFilter: &v1.SubjectFilter{SubjectType: "user", OptionalSubjectId: "bo"}}}
		began := time.Now()
		granted := must.Get(f.client.Write(keyed("grant"), testcluster.Touch(row))).GetToken()
		f.client.MustWriteSchema(testSchema + "\ndefinition more {}")
		revoked := must.Get(f.client.DeleteRelationships(keyed("revoke"), offboard)).GetDeletedAt().GetToken()
		selections := []trail.Request{{Since: began, Until: time.Now()}, {Subject: "user:bo", Since: began}, {First: granted, Last: granted}}
		var before [][]string
		for _, s := range selections {
			before = append(before, must.Get(f.trail(trail.ListMethod, s)))
		}
		must.Get(f.client.Write(keyed("late"), testcluster.Touch(late)))
		f.settle()

		// The first try is stopped at its commit, so the trail is sent twice.
		restored, until := start(f.T, ""), Until{Token: revoked}
		nodes := slices.Clone(restored.Nodes)
		restored.onCommit(func(func() error) error { return status.Error(codes.Internal, "killed") })
		if _, err := restored.restoreUntil(f.dir, until); err == nil {
			f.Fatal("the restore was not stopped")
		}
		restored.Nodes, restored.Resume = nodes, true
		if _, err := restored.restore(f.dir); err == nil || !strings.Contains(err.Error(), "too far along") {
			f.Fatalf("a restore of another moment gave %v", err)
		}
		must.Get(restored.restoreUntil(f.dir, until))

		for i, s := range selections {
			if after, err := restored.trail(trail.ListMethod, s); err != nil || len(after) == 0 || !slices.Equal(after, before[i]) {
				f.Errorf("%+v gave %v:\n%q, and before the restore\n%q", s, err, after, before[i])
			}
		}
		for _, s := range []trail.Request{{Since: began}, {First: revoked, Last: revoked}} {
			if _, err := restored.trail(trail.UndoMethod, s); status.Code(err) != codes.OutOfRange {
				f.Errorf("the undo of %+v gave %v", s, err)
			}
		}
		if again := must.Get(restored.client.Write(keyed("grant"), testcluster.Touch(row))); restored.client.MustAllow(wire.AtLeast(again), row) {
			f.Error("a retry of the grant undid its revocation")
		}
		if again := must.Get(restored.client.DeleteRelationships(keyed("revoke"), offboard)); again.GetRelationshipsDeletedCount() != 1 {
			f.Errorf("a retry of the deletion gave %v", again)
		}
		if again := must.Get(restored.client.Write(keyed("late"), testcluster.Touch(late))); !restored.client.MustAllow(wire.AtLeast(again), late) {
			f.Error("a write that the restore left out could not be made again")
		}
		mistake := restored.client.MustWrite(testcluster.Delete(late)).GetToken()
		_, err := restored.trail(trail.UndoMethod, trail.Request{First: mistake, Last: mistake, Apply: true})
		if err != nil || !restored.client.MustAllow(wire.Latest(), late) {
			f.Errorf("the undo of a change since the restore gave %v", err)
		}
		follower := &Follower{Nodes: restored.Nodes, Dir: f.dir, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)}
		if err := follower.Run(f.Context()); err == nil || !strings.Contains(err.Error(), "another history") {
			f.Errorf("following the restored cluster into the old directory gave %v", err)
		}
	})
}

// edited opens the backup while one file has other content, or is missing if that is nil.
func (f *followed) edited(path string, content []byte, until Until) (*Moment, error) {
	sound := must.Get(os.ReadFile(path))
	defer f.put(path, sound)
	f.put(path, content)
	return local.Open(f.dir, until)
}

func (f *followed) put(path string, content []byte) {
	_ = os.Remove(path)
	if content == nil {
		return
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		f.Fatal(err)
	}
}

func TestAnyDamageToTheChangesIsRefused(t *testing.T) {
	withFollower(t, testcluster.Options{}, 6*time.Second, func(f *followed) {
		for i := range 2 {
			f.client.MustWrite(testcluster.Touch(fmt.Sprint("doc:a#viewer@user:", i)))
			time.Sleep(time.Second)
		}
		f.settle()
		files := f.changesFiles()
		if len(files) < 3 {
			f.Fatal(files)
		}
		for _, path := range files {
			if _, err := f.edited(path, nil, Until{}); err == nil {
				f.Errorf("nothing missed %s", path)
			}
			sound := must.Get(os.ReadFile(path))
			for at := range sound {
				flipped := bytes.Clone(sound)
				flipped[at] ^= 1 << (at % 8)
				if _, err := f.edited(path, flipped, Until{}); err == nil || !strings.Contains(err.Error(), path+" is damaged") {
					f.Fatalf("a wrong byte %d of %s gave %v", at, path, err)
				}
				if _, err := f.edited(path, sound[:at], Until{}); err == nil {
					f.Fatalf("nothing noticed that %s was cut to %d bytes", path, at)
				}
			}
		}

		last := files[len(files)-1]
		sound := must.Get(os.ReadFile(last))
		f.put(last, sound[:len(sound)-1])
		_, refusal := local.Open(f.dir, Until{})
		_, advised, _ := strings.Cut(refusal.Error(), "--until ")
		f.restored(Until{Token: advised}).want(f.rowsAt(&v1.ZedToken{Token: advised}))
		if err := (&Follower{Nodes: f.Nodes, Dir: f.dir}).Run(f.Context()); err == nil || !strings.Contains(err.Error(), "is damaged") {
			f.Errorf("following into the damaged backup gave %v", err)
		}
	})
}

func TestAFollowerMayBeKilledAtAnyByte(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		f.settle()
		path, notePath := f.changesFiles()[0], filepath.Join(f.dir, continuousFile)
		noted, notedBytes, reached := must.Get(os.ReadFile(notePath)), len(must.Get(os.ReadFile(path))), must.Get(local.Open(f.dir, Until{})).end
		f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.follow()
		f.settle()
		whole := must.Get(os.ReadFile(path))
		for at := notedBytes; at < len(whole); at++ {
			left := whole[:at]
			if at%2 == 0 { // A power cut may also keep later blocks without earlier ones.
				left = bytes.Clone(whole)
				clear(left[at:min(at+16, len(left))])
			}
			f.put(notePath, noted)
			f.put(path, left)
			if m, err := local.Open(f.dir, Until{}); err != nil || m.end < reached {
				f.Fatalf("a kill at byte %d gave %+v and %v", at, m, err)
			}
			if at%49 == 0 {
				f.follow()
				time.Sleep(pollInterval / 2)
				if m, err := local.Open(f.dir, Until{}); f.stop() != nil || err != nil || time.Since(m.Time) > time.Second {
					f.Fatalf("following after a kill at byte %d gave %v, %+v and %v", at, f.stop(), m, err)
				}
			}
		}
		f.follow()
		f.settle()
		f.restored(Until{}).want(viewers(20)[1:])
	})
}

func TestHalfOfAnImportIsNeitherRestoredNorKept(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		notePath := filepath.Join(f.dir, continuousFile)
		noted := must.Get(os.ReadFile(notePath))
		f.Overwrite = true
		f.mustLoad(bulky())
		f.settle()
		f.put(notePath, noted)
		path, halfBytes := f.changesFiles()[0], 0
		frames := bufio.NewReader(bytes.NewReader(must.Get(os.ReadFile(path))))
		for more := false; !more; {
			payload := must.Get(readFrame(frames))
			more, halfBytes = must.Get(inflate(payload)).Last().More, halfBytes+frameHeaderBytes+len(payload)
		}
		_ = os.Truncate(path, int64(halfBytes))
		f.restored(Until{}).want(viewers(20))
		f.follow()
		f.settle()
		f.restored(Until{}).want(bulky())
	})
}

func TestAFollowerWaitsForASchema(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &followed{fixture: through(t, cluster.Nodes[0], ""), dir: t.TempDir(), keep: time.Hour}
		f.follow()
		time.Sleep(2 * time.Second)
		f.client.MustWriteSchema(testSchema)
		f.client.MustWrite(testcluster.Touch(viewers(2)...))
		f.settle()
		f.restored(Until{}).want(viewers(2))
	})
}

func TestAFirstLoadIsFollowedLongAfterItWasMade(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Nodes: 2, Cells: 1}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := &followed{fixture: through(t, cluster.Nodes[0], testSchema), dir: t.TempDir(), keep: time.Hour}
		f.follow()
		f.settle()
		rows := viewers(20_000)
		f.ChunkRows = 0
		f.mustLoad(rows)
		loaded := f.client.MustWrite(nil)
		f.client.MustWrite(testcluster.Delete(rows[:100]...))
		time.Sleep(15 * time.Minute)
		f.follow()
		f.settle()
		for until, want := range map[Until][]string{{Token: loaded.GetToken()}: rows, {}: rows[100:]} {
			restored := start(t, "")
			restored.ChunkRows = 0
			must.Get(restored.restoreUntil(f.dir, until))
			restored.want(want)
		}
	})
}

func TestARestoredClusterIsFollowedAndRestoredInItsTurn(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		var kept, lost []*v1.ZedToken
		rows := viewers(20)
		for i := range 3 {
			kept = append(kept, f.client.MustWrite(testcluster.Delete(rows[i])))
			lost = append(lost, f.client.MustWrite(testcluster.Delete(rows[19])))
			f.settle()
			f = &followed{fixture: f.restored(Until{Token: kept[i].GetToken()}), dir: f.TempDir(), keep: f.keep}
			f.want(rows[i+1:])
			f.follow()
			time.Sleep(time.Second)
		}
		for i := range kept {
			_, err := f.check(wire.AtLeast(lost[i]), rows[19])
			if status.Code(err) != codes.InvalidArgument || f.client.MustAllow(wire.AtLeast(kept[i]), rows[i]) {
				f.Errorf("a revocation in cluster %d was not honoured; its lost token gave %v", i, err)
			}
		}
	})
}

func TestAFollowerMissesNothingAcrossAnUpgrade(t *testing.T) {
	withFollower(t, testcluster.Options{Format: format.Oldest}, time.Hour, func(f *followed) {
		before := f.client.MustWrite(testcluster.Delete(viewers(1)...))
		f.cluster.RaiseFormat()
		after := f.client.MustWrite(testcluster.Delete(viewers(2)[1:]...))
		time.Sleep(30 * time.Second)
		f.settle()
		f.restored(Until{Token: before.GetToken()}).want(viewers(20)[1:])
		f.restored(Until{Token: after.GetToken()}).want(viewers(20)[2:])
	})
}

func TestNewBasesBoundTheBackup(t *testing.T) {
	withFollower(t, testcluster.Options{}, 8*time.Second, func(f *followed) {
		var times []time.Time
		for i := range 30 {
			f.client.MustWrite(testcluster.Touch(fmt.Sprint("doc:a#viewer@user:", i)))
			times = append(times, time.Now())
			time.Sleep(time.Second)
		}
		f.settle()
		if c := must.Get(local.listContinuous(f.dir)); len(c.bases) > 3 || len(c.changes) > 12 {
			f.Errorf("%d bases and %d files of changes are kept", len(c.bases), len(c.changes))
		}
		if got := f.restored(Until{Time: times[25]}); len(got.rowsAt(got.client.MustWrite(nil))) != 20+26 {
			f.Error("a moment within --keep is not as it was")
		}
		f.restored(Until{}).want(f.rowsAt(f.client.MustWrite(nil)))
	})
}

func TestAFollowerThatWasAwayTooLongTakesANewBase(t *testing.T) {
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) { c.LogTail = 10 * time.Second }}
	withFollower(t, options, time.Hour, func(f *followed) {
		early := time.Now()
		f.settle()
		unseen := f.client.MustWrite(testcluster.Touch(viewers(30)...))
		time.Sleep(time.Second)
		missed := time.Now()
		time.Sleep(2 * time.Minute)
		f.cluster.AwaitTrimmed(testcluster.Revision(unseen))
		for _, v := range f.cluster.Voters { // A voter that is refilled has nothing from before the trim.
			v.Stop()
			v.Disk = vfs.NewCrashableMem()
			v.Start()
			time.Sleep(20 * time.Second)
		}
		f.follow()
		time.Sleep(2 * time.Second)
		rows := f.rowsAt(f.client.MustWrite(testcluster.Delete(viewers(1)...)))
		f.settle()
		f.restored(Until{}).want(rows)
		f.restored(Until{Time: early}).want(viewers(20))
		if _, err := local.Open(f.dir, Until{Time: missed}); err == nil || !strings.Contains(err.Error(), "lacks the changes") {
			f.Errorf("a moment in the gap gave %v", err)
		}
	})
}

func TestAFollowerDoesNotFollowAClusterThatLostItsWrites(t *testing.T) {
	withFollower(t, testcluster.Options{}, time.Hour, func(f *followed) {
		voter, p := f.cluster.Voters[0], f.cluster.Nodes[0]
		voterDisk, nodeDisk := voter.CopyDisk(), p.CopyDisk()
		rows := f.rowsAt(f.client.MustWrite(testcluster.Delete(viewers(1)...)))
		time.Sleep(2 * time.Second)
		if age, known := p.Node.Meter.BackupAge(); !known || age > 2*time.Second {
			f.Errorf("the backup's age is %v", age)
		}
		if err := (&Follower{Nodes: f.Nodes, Dir: f.dir}).Run(f.Context()); err == nil || !strings.Contains(err.Error(), "another backup") {
			f.Errorf("a second follower gave %v", err)
		}
		f.cluster.CrashAll()
		voter.Disk, p.Disk = voterDisk, nodeDisk
		voter.Start()
		p.Start()
		time.Sleep(time.Minute)
		if err := f.stop(); err == nil || !strings.Contains(err.Error(), "writes that were lost") {
			f.Errorf("the follower ended with %v", err)
		}
		f.restored(Until{}).want(rows)
	})
}

func FuzzChanges(f *testing.F) {
	w := newChangesWriter(local, "")
	chunk := trail.Chunk{Changes: []trail.Change{{Updates: tuple.AppendUpdate(nil, testcluster.Touch(viewers(1)...)[0])}}}
	f.Add(chunk.Encode(), slices.Concat(w.frame(chunk.Encode()), frameOf(nil)))
	f.Fuzz(func(t *testing.T, encoded, raw []byte) {
		path := filepath.Join(t.TempDir(), "changes")
		_ = os.WriteFile(path, slices.Concat(w.frame(encoded), raw), 0o600)
		end, _ := changesFile{path: path}.read(func(c *trail.Chunk) error {
			_, err := c.Last().Record()
			return err
		})
		if end.last != nil && end.last.More {
			t.Error("a part was taken for a whole change")
		}
	})
}

func TestASecondFollowerOfOneDirectoryIsToldWhatToDo(t *testing.T) {
	f := &Follower{Dir: t.TempDir()}
	first := must.Get(f.claim())
	if _, err := f.claim(); err == nil || !strings.HasSuffix(err.Error(), "stop it first, or give this one a directory of its own") {
		t.Errorf("beside the first: %v", err)
	}
	lock := filepath.Join(f.Dir, lockFile)
	if err := errors.Join(first.Close(), os.Remove(lock), os.Mkdir(lock, 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := f.claim(); err == nil || strings.Contains(err.Error(), "another") {
		t.Errorf("alone, with a lock that cannot be made: %v", err)
	}
}

func backUpAsOf(ctx context.Context, nodes []grpc.ClientConnInterface, dir string, asOf time.Time, progress func(int)) (Manifest, error) {
	return local.BackUpPart(ctx, nodes, dir, loading.Backup{AsOf: asOf}, loading.Member{}, progress)
}
