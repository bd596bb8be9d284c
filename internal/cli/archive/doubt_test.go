package archive

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
	"quillhouse.example/pemba/internal/protocol/wire"
	"quillhouse.example/pemba/internal/server/node"
)

// Under timelessSchema, backups and undos go on while the time is in doubt.
const timelessSchema = "definition user {}\ndefinition doc { relation viewer: user }"

// dated is a cluster whose writes' true times are known.
type dated struct {
	*followed
	revisions []tuple.Revision
	// moments has a time before each write, and one after the last.
	moments []time.Time
}

func (d *dated) write() {
	d.mark()
	written := d.client.MustWrite(testcluster.Touch(fmt.Sprintf("doc:dated#viewer@user:%d", len(d.revisions))))
	d.revisions = append(d.revisions, testcluster.Revision(written))
}

func (d *dated) mark() {
	time.Sleep(2 * time.Second)
	d.moments = append(d.moments, time.Now())
	time.Sleep(2 * time.Second)
}

// selectors returns the ways to count the writes that were made by a time.
func (d *dated) selectors(accept bool) map[string]func(time.Time) (int, error) {
	through := func(revision tuple.Revision) int {
		n, _ := slices.BinarySearch(d.revisions, revision+1)
		return n
	}
	count := func(f fixture, method string, period trail.Request) (int, error) {
		period.Object, period.AcceptTimes = "doc:dated", accept
		lines, err := f.trail(method, period)
		lines = slices.DeleteFunc(lines, func(line string) bool { return strings.HasPrefix(line, "{import") }) // That is the restore.
		n := strings.Count(strings.Join(lines, ""), "doc:dated#")
		if period.Until.IsZero() {
			n = len(d.revisions) - n
		}
		return n, err
	}
	heir := d.restored(Until{})
	return map[string]func(time.Time) (int, error){
		"audit --since":           func(t time.Time) (int, error) { return count(d.fixture, trail.ListMethod, trail.Request{Since: t}) },
		"audit --until":           func(t time.Time) (int, error) { return count(d.fixture, trail.ListMethod, trail.Request{Until: t}) },
		"undo --since":            func(t time.Time) (int, error) { return count(d.fixture, trail.UndoMethod, trail.Request{Since: t}) },
		"inherited audit --since": func(t time.Time) (int, error) { return count(heir, trail.ListMethod, trail.Request{Since: t}) },
		"inherited audit --until": func(t time.Time) (int, error) { return count(heir, trail.ListMethod, trail.Request{Until: t}) },
		"backup --as-of": func(t time.Time) (int, error) {
			snapshot, err := loading.Client{Conn: d.client.Conn}.Backup(d.Context(), loading.Backup{AsOf: t, AcceptTimes: accept})
			return through(token.RevisionOf(snapshot.Token)), err
		},
		"restore --until": func(t time.Time) (int, error) {
			m, err := local.Open(d.dir, Until{Time: t, AcceptTimes: accept})
			if err != nil {
				return 0, err
			}
			return through(m.end), nil
		},
	}
}

// wantRefusalsOnlyAt expects the true answer at every other moment.
func (d *dated) wantRefusalsOnlyAt(ambiguous ...int) {
	d.mark()
	d.settle()
	for name, selected := range d.selectors(false) {
		for made, moment := range d.moments {
			got, err := selected(moment)
			// An inherited trail has only changes, so there a doubt lasts until the next.
			mayRefuse := slices.Contains(ambiguous, made) || (strings.HasPrefix(name, "inherited") && slices.Contains(ambiguous, made-1))
			if mayRefuse && isDoubt(err) {
				continue
			}
			if err != nil || got != made {
				d.Errorf("%s puts %d writes before a time by which %d were made, with error %v", name, got, made, err)
			}
		}
	}
}

func isDoubt(err error) bool { return strings.Contains(fmt.Sprint(err), "--accept-times") }

// wantAccepted expects the true answer at some moments from an operator who accepts the times that changes bear.
func (d *dated) wantAccepted(moments ...int) {
	for name, selected := range d.selectors(true) {
		for _, made := range moments {
			if got, err := selected(d.moments[made]); err != nil || got != made {
				d.Errorf("with the times accepted, %s puts %d writes before a time by which %d were made, with error %v", name, got, made, err)
			}
		}
	}
}

// The step is right, as in a virtual machine that has been resumed, so the moments and the follower go by the voter's clock.
// The voter is then stopped until the test's own clock has caught up.
func TestNoTimeMisplacesAWriteFromBeforeAStepWasAccepted(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d, voter := &dated{followed: f}, f.cluster.Voters[0]
		f.skew.Store(int64(time.Minute))
		voter.Skew.Store(int64(time.Minute))
		d.write()
		d.write()
		voter.StepClock(0)
		d.write()
		for i := range d.moments {
			d.moments[i] = d.moments[i].Add(time.Minute)
		}
		voter.Crash()
		time.Sleep(time.Minute)
		f.skew.Store(0)
		voter.Skew.Store(0)
		voter.Start()
		time.Sleep(10 * time.Second)
		voter.StepClock(0)
		d.wantRefusalsOnlyAt(0, 1)
	})
}

func TestNoTimeMisplacesAWriteFromWhileAClockWasSetBack(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		f.cluster.Voters[0].Skew.Store(int64(-time.Hour))
		d.write()
		d.write()
		f.cluster.Voters[0].Skew.Store(0)
		d.write()
		d.wantRefusalsOnlyAt(0, 1, 2) // The clock may have been right while it was back, and ahead before that.
		d.wantAccepted(0)
		if listed := must.Get(f.trail(trail.ListMethod, trail.Request{Object: "doc:dated"})); strings.Count(fmt.Sprint(listed), " true ") != 2 {
			f.Errorf("the trail does not mark two writes' times as in doubt: %q", listed)
		}
	})
}

func TestADoubtInWhichNothingWasWrittenRefusesNoTimeInIt(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		f.cluster.Voters[0].Skew.Store(int64(-time.Hour))
		time.Sleep(time.Minute)
		time.AfterFunc(3*time.Second, func() { f.cluster.Voters[0].Skew.Store(0) })
		d.write()
		d.wantRefusalsOnlyAt(0)
		d.wantAccepted(0, 1)
	})
}

func TestAStepThatIsNotAcceptedDoubtsEachWriteOnlyByItsLength(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		f.client.MustWriteSchema(timelessSchema)
		f.cluster.Voters[0].Skew.Store(int64(10 * time.Second))
		for range 2 {
			d.write()
			time.Sleep(15 * time.Second)
		}
		d.wantRefusalsOnlyAt()
	})
}

func TestABaseThatWasTakenInDoubtDoesNotPassForAnEarlierMoment(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		f.client.MustWriteSchema(timelessSchema)
		f.settle()
		f.cluster.Voters[0].Skew.Store(int64(-time.Hour))
		d.write()
		f.dir = f.TempDir()
		f.follow()
		time.Sleep(2 * time.Second)
		f.cluster.Voters[0].Skew.Store(0)
		d.mark()
		f.settle()
		if _, err := local.Open(f.dir, Until{Time: d.moments[0]}); err == nil {
			f.Error("a base was taken for a moment before its last write")
		}
		must.Get(local.Open(f.dir, Until{Time: d.moments[1]}))
	})
}

func TestNoTimeMisplacesAWriteFromWhileTheLogWasAhead(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d, voter := &dated{followed: f}, f.cluster.Voters[0]
		voter.StepClock(30 * time.Second)
		d.write()
		d.write()
		voter.Skew.Store(0)
		d.write()
		d.write()
		time.Sleep(40 * time.Second)
		voter.StepClock(0)
		d.wantRefusalsOnlyAt(0, 1, 2, 3)
	})
}

// Only ticks show that the clocks were put right, since nothing is written until they have reached the log's time.
func TestNoTimeMisplacesAWriteFromBeforeThreeClocksWerePutRight(t *testing.T) {
	withFollower(t, testcluster.Options{Regions: 3}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		skew := func(by time.Duration) {
			for _, voter := range f.cluster.Voters {
				voter.Skew.Store(int64(by))
			}
		}
		skew(30 * time.Second)
		d.write()
		d.write()
		skew(0)
		time.Sleep(40 * time.Second)
		d.write()
		d.wantRefusalsOnlyAt(0, 1, 2)
		d.wantAccepted(2)
	})
}

// selectWithWrongClocks sets some clocks 30 s fast, and asks with the true time what was written until then.
func selectWithWrongClocks(t *testing.T, wrong func(*testcluster.Cluster) []*testcluster.Process, options ...grpc.DialOption) {
	testcluster.Simulate(t, testcluster.Options{Regions: 3}, func(t *testing.T, cluster *testcluster.Cluster) {
		f := through(t, cluster.Nodes[0], timelessSchema)
		conn := testcluster.Connect(t, cluster.Nodes[0].API, testcluster.Key, append(options, grpc.WithContextDialer(cluster.Nodes[0].Dial))...)
		f.client, f.Nodes = conn, []grpc.ClientConnInterface{conn.Conn}
		for _, p := range wrong(cluster) {
			p.Skew.Store(int64(30 * time.Second))
		}
		time.Sleep(5 * time.Second)
		written := f.client.MustWrite(testcluster.Touch("doc:dated#viewer@user:ana"))
		time.Sleep(2 * time.Second)
		answers := func(err error) bool {
			if !isDoubt(err) {
				must.Do(err)
			}
			return err == nil
		}
		lines, err := f.trail(trail.ListMethod, trail.Request{Object: "doc:dated", Until: time.Now()})
		if answers(err) && !strings.Contains(fmt.Sprint(lines), "doc:dated#") {
			t.Error("the audit leaves out a write that was made by then")
		}
		snapshot, err := loading.Client{Conn: conn.Conn}.Backup(t.Context(), loading.Backup{AsOf: time.Now()})
		if answers(err) && token.RevisionOf(snapshot.Token) < testcluster.Revision(written) {
			t.Error("the backup leaves out a write that was made by then")
		}
		must.Get(f.trail(trail.ListMethod, trail.Request{Until: time.Now(), AcceptTimes: true}))
	})
}

func TestNoTimeMisplacesAWriteWhileTheVotersClocksAreWrongAlike(t *testing.T) {
	selectWithWrongClocks(t, func(c *testcluster.Cluster) []*testcluster.Process { return c.Voters })
}

func TestNoTimeMisplacesAWriteWhileOnlyTheCallersClockIsRight(t *testing.T) {
	selectWithWrongClocks(t, (*testcluster.Cluster).Processes, grpc.WithPerRPCCredentials(wire.WallClock(time.Now)))
}

// Nothing has contradicted these clocks yet.
func TestNoTimeMisplacesAWriteWhileAllClocksAreWrongAlike(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "doubted-time-dates-writes-late", "leaves out a write that was made by then", func(t *testing.T) {
		selectWithWrongClocks(t, (*testcluster.Cluster).Processes)
	})
}

func TestTheLogShowsThatItWasAheadOnceANodeHasForgottenThat(t *testing.T) {
	options := testcluster.Options{Regions: 3, Configure: func(c *node.Config) {
		if c.Self.Region == netem.Regions()[0] {
			c.History = 10 * time.Second
		}
	}}
	testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
		f, before := through(t, cluster.Nodes[0], timelessSchema), time.Now()
		for _, skew := range []time.Duration{30 * time.Second, 0} {
			for _, voter := range cluster.Voters {
				voter.Skew.Store(int64(skew))
			}
			time.Sleep(2 * time.Second)
		}
		time.Sleep(time.Minute)
		after := f.client.MustWrite(testcluster.Touch(viewers(1)...))
		time.Sleep(8 * time.Minute)
		if cluster.Nodes[0].Node.Replica.Store().Oldest() < testcluster.Revision(after) {
			t.Fatal("the node still has that history")
		}
		if _, err := f.trail(trail.ListMethod, trail.Request{Until: before}); !isDoubt(err) {
			t.Errorf("a time before the clocks were put right gives %v", err)
		}
		must.Get(f.trail(trail.ListMethod, trail.Request{Since: before.Add(time.Minute)}))
	})
}

// Such a record does not say whether the clocks were in doubt.
func TestATimeFromBeforeFormat5IsRefused(t *testing.T) {
	testcluster.Simulate(t, testcluster.Options{Format: format.Level4}, func(t *testing.T, cluster *testcluster.Cluster) {
		time.Sleep(2 * time.Second)
		early := time.Now()
		time.Sleep(2 * time.Second)
		cluster.RaiseFormat()
		time.Sleep(2 * time.Second)
		f := through(t, cluster.Nodes[0], testSchema)
		for request, want := range map[trail.Request]codes.Code{
			{Since: early}: codes.FailedPrecondition, {Until: early}: codes.FailedPrecondition, {Since: early.Add(-time.Hour)}: codes.FailedPrecondition,
			{Since: early, AcceptTimes: true}: codes.OK, {Since: time.Now()}: codes.OK,
		} {
			if _, err := f.trail(trail.ListMethod, request); status.Code(err) != want {
				t.Errorf("%+v gives %v", request, err)
			}
		}
		if _, err := (loading.Client{Conn: f.client.Conn}).Backup(t.Context(), loading.Backup{AsOf: early}); !isDoubt(err) {
			t.Errorf("a backup as of that time gives %v", err)
		}
	})
}

// Once a node's history has passed them, only the log shows the placements of format 5, and none says that it raised the format.
func TestOnlyATimeFromBeforeFormat5IsRefusedOnceANodeHasForgottenItsFormat(t *testing.T) {
	for _, founded := range []format.Level{format.Level4, format.Level5} {
		t.Run(fmt.Sprint("founded at format ", founded), func(t *testing.T) {
			refused := founded < format.Level5
			options := testcluster.Options{Format: founded, Configure: func(c *node.Config) { c.History = 10 * time.Second }}
			testcluster.Simulate(t, options, func(t *testing.T, cluster *testcluster.Cluster) {
				f, r := through(t, cluster.Nodes[0], timelessSchema), cluster.Nodes[0].Node.Replica
				time.Sleep(time.Minute)
				early := time.Now()
				time.Sleep(time.Minute)
				cluster.Voters[0].Outdated.Store(false)
				cluster.Await("a placement of format 5", func() bool {
					_, err := r.ProposePlacement(t.Context(), r.Routes().Placement.WithFormat(format.Level5), r.Head().Revision)
					return err == nil
				})
				cluster.Voters[0].Crash() // Its next start begins an epoch, in a further placement.
				cluster.Voters[0].Start()
				time.Sleep(time.Minute)
				cluster.RaiseFormat()
				raised := r.Head().Revision
				time.Sleep(8 * time.Minute)
				if r.Store().Oldest() < raised {
					t.Fatal("the node still has that history")
				}
				for _, since := range []time.Time{early, early.Add(-time.Hour)} {
					if _, err := f.trail(trail.ListMethod, trail.Request{Since: since}); isDoubt(err) != refused || (err != nil) != refused {
						t.Errorf("a time %v ago gives %v", time.Since(since), err)
					}
				}
			})
		})
	}
}

// The log notes that it was ahead once the clocks are put right, but by then the backup has ended.
func TestNoTimeMisplacesAWriteInABackupThatEndedWhileTheLogWasAhead(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		f.cluster.Voters[0].StepClock(30 * time.Second)
		d.write()
		d.mark()
		f.settle()
		time.Sleep(time.Minute)
		if _, err := local.Open(f.dir, Until{Time: d.moments[1]}); !isDoubt(err) {
			f.Errorf("a restore by a time that leaves out a write which was made by then gives %v", err)
		}
		must.Get(local.Open(f.dir, Until{Time: d.moments[1], AcceptTimes: true}))
		if m := must.Get(local.Open(f.dir, Until{})); m.doubtedThrough < d.revisions[0] {
			f.Error("a restored cluster would believe the write's time")
		}
	})
}

// A base that was taken below format 5 has no keys, and the changes after it have no marks until the next base.
func TestNoTimeMisplacesADoubtedWriteFromBeforeFormat5(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		d.write()
		f.settle()
		old := f.list().bases[0]
		delete(old.SHA256, keysFile)
		old.Format, old.Checksum = backupFormat, ""
		f.put(filepath.Join(old.dir, manifestFile), must.Get(json.Marshal(old.Manifest)))
		f.addBase()
		f.follow()
		d.write()
		d.mark()
		f.settle()
		for name, selected := range d.selectors(false) {
			for made, moment := range d.moments {
				readsBackup := strings.HasPrefix(name, "restore") || strings.HasPrefix(name, "inherited")
				if got, err := selected(moment); (readsBackup && made < 2 && !isDoubt(err)) || (made == 3 && (err != nil || got != made)) {
					f.Errorf("%s puts %d writes before a time by which %d were made, with error %v", name, got, made, err)
				}
			}
		}
		d.wantAccepted(0, 1, 2)
	})
}

// The changes before the oldest base may be from below format 5, unless the follower has noted otherwise.
func TestATimeBeforeTheOldestBaseIsInheritedOnlyIfItsFormatIsKnown(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		d.write()
		time.Sleep(2 * tendInterval)
		f.settle()
		f.addBase()
		must.Do(os.RemoveAll(f.list().bases[0].dir))
		f.follow()
		d.write()
		d.mark()
		f.settle()
		if got, err := d.selectors(false)["inherited audit --until"](d.moments[1]); err != nil || got != 1 {
			f.Errorf("with the follower's note, got %d, %v", got, err)
		}
		reached := f.list().reached
		reached.MarkedAfter = 0
		must.Do(reached.save(local, f.dir))
		selected := d.selectors(false)["inherited audit --until"]
		if got, err := selected(d.moments[1]); !isDoubt(err) {
			f.Errorf("without it, got %d, %v", got, err)
		}
		if got, err := selected(d.moments[3]); err != nil || got != 3 {
			f.Errorf("after the base, got %d, %v", got, err)
		}
	})
}

func TestATimeInATrailThatWasInheritedBelowFormat6IsRefused(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		d.write()
		f.settle()
		cluster := testcluster.Start(f.T, testcluster.Options{Format: format.Level5})
		heir := through(f.T, cluster.Nodes[0], "")
		must.Get(heir.restoreUntil(f.dir, Until{}))
		cluster.RaiseFormat()
		if _, err := heir.trail(trail.ListMethod, trail.Request{Until: d.moments[1]}); !isDoubt(err) {
			f.Errorf("a time before the restore gave %v", err)
		}
		must.Get(heir.trail(trail.ListMethod, trail.Request{Since: time.Now()}))
	})
}

func TestTheTimeOfABackupsLastChangeNamesTheSameMomentOnceItHasGrown(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		f.settle()
		until, heir := Until{Time: f.list().reached.Time}, start(f.T, "")
		must.Get(heir.restoreUntil(f.dir, until))
		time.Sleep(5 * time.Second)
		f.follow()
		f.settle()
		heir.Resume = true
		if totals, err := heir.restoreUntil(f.dir, until); err != nil || !totals.Repeated {
			f.Errorf("the resumed restore gave %+v, %v", totals, err)
		}
	})
}
