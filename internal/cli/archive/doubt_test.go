package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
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
func (d *dated) selectors() map[string]func(time.Time) (int, error) {
	through := func(revision tuple.Revision) int {
		n, _ := slices.BinarySearch(d.revisions, revision+1)
		return n
	}
	count := func(f fixture, method string, period trail.Request) (int, error) {
		period.Object = "doc:dated"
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
			snapshot, err := loading.Client{Conn: d.client.Conn}.Backup(d.Context(), loading.Backup{AsOf: t})
			return through(token.RevisionOf(snapshot.Token)), err
		},
		"restore --until": func(t time.Time) (int, error) {
			m, err := Open(d.dir, Until{Time: t})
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
	for name, selected := range d.selectors() {
		for made, moment := range d.moments {
			got, err := selected(moment)
			// An inherited trail has only changes, so there a doubt lasts until the next.
			mayRefuse := slices.Contains(ambiguous, made) || (strings.HasPrefix(name, "inherited") && slices.Contains(ambiguous, made-1))
			if mayRefuse && strings.Contains(fmt.Sprint(err), "clocks were in doubt") {
				continue
			}
			if err != nil || got != made {
				d.Errorf("%s puts %d writes before a time by which %d were made, with error %v", name, got, made, err)
			}
		}
	}
}

// The step is right, as in a virtual machine that has been resumed, so the moments go by the voter's clock.
// The voter is then stopped until the test's own clock has caught up.
func TestNoTimeMisplacesAWriteFromBeforeAStepWasAccepted(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d, voter := &dated{followed: f}, f.cluster.Voters[0]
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
		d.wantRefusalsOnlyAt(1, 2)
		if listed := must.Get(f.trail(trail.ListMethod, trail.Request{Object: "doc:dated"})); strings.Count(fmt.Sprint(listed), " true ") != 2 {
			f.Errorf("the trail does not mark two writes' times as in doubt: %q", listed)
		}
	})
}

func TestADoubtInWhichNothingWasWrittenRefusesNoTime(t *testing.T) {
	withFollower(t, testcluster.Options{}, 24*time.Hour, func(f *followed) {
		d := &dated{followed: f}
		d.write()
		f.cluster.Voters[0].Skew.Store(int64(-time.Hour))
		time.Sleep(time.Minute)
		time.AfterFunc(3*time.Second, func() { f.cluster.Voters[0].Skew.Store(0) })
		d.write()
		d.wantRefusalsOnlyAt()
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
		if _, err := Open(f.dir, Until{Time: d.moments[0]}); err == nil {
			f.Error("a base was taken for a moment before its last write")
		}
		must.Get(Open(f.dir, Until{Time: d.moments[1]}))
	})
}

func TestNoTimeMisplacesAWriteFromWhileTheLogWasAhead(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "doubted-time-dates-writes-late", "with error <nil>", func(t *testing.T) {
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
	})
}

func TestNoTimeMisplacesADoubtedWriteFromBeforeFormat5(t *testing.T) {
	testcluster.SkipOnRealClock(t)
	knownbug.Expect(t, "doubted-time-dates-writes-early", "with error <nil>", func(t *testing.T) {
		withFollower(t, testcluster.Options{Format: format.Level4}, 24*time.Hour, func(f *followed) {
			d := &dated{followed: f}
			f.cluster.Voters[0].Skew.Store(int64(-time.Hour))
			d.write()
			f.cluster.Voters[0].Skew.Store(0)
			d.wantRefusalsOnlyAt(0)
		})
	})
}
