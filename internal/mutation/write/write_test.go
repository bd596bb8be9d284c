package write

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

const (
	testSchema = `use expiration
		caveat office(floor int) { floor == 3 }
		definition user {}
		definition doc {
			relation owner: user | user with expiration
			relation viewer: user | user with office
		}`
	ana     = "doc:plan#owner@user:ana"
	bob     = "doc:plan#viewer@user:bob"
	atWork  = "doc:plan#viewer@user:cy[office]"
	expires = "[expiration:1970-01-01T00:00:01Z]"
)

var (
	withoutCaveat = strings.Replace(testSchema, " | user with office", "", 1)
	owners        = tuple.Filter{ResourceType: "doc", Relation: "owner"}
	viewers       = tuple.Filter{ResourceType: "doc", Relation: "viewer"}
)

func wantCode(t *testing.T, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Fatalf("got %v (%v), want %v", status.Code(err), err, want)
	}
}

func (n *node) try(req Request, preconditions ...Precondition) error {
	req.Preconditions = preconditions
	_, err := n.writer.Write(n.t.Context(), req)
	return err
}

func TestPlainWriteCostsOneTripAndNoReads(t *testing.T) {
	w := newWorld(t, testSchema)
	n := w.node()
	n.meanwhile = func() { w.write(ana, bob) }
	wantCode(t, n.try(request(ana, "-"+bob)), codes.OK)
	if n.reads+n.syncs != 0 || n.proposals != 1 {
		t.Errorf("%d reads, %d syncs, %d proposals", n.reads, n.syncs, n.proposals)
	}
}

func TestStaleNodeDecidesAsAtTheHead(t *testing.T) {
	mustMatch, mustNotMatch := []Precondition{{Filter: owners, MustMatch: true}}, []Precondition{{Filter: owners}}
	for name, c := range map[string]struct {
		before        []string
		unseen        string
		write         string
		preconditions []Precondition
		want          codes.Code
	}{
		"create of one deleted":  {[]string{ana}, "-" + ana, "+" + ana, nil, codes.OK},
		"create of one created":  {nil, ana, "+" + ana, nil, codes.AlreadyExists},
		"match appeared":         {nil, ana, bob, mustMatch, codes.OK},
		"match went":             {[]string{ana}, "-" + ana, bob, mustMatch, codes.FailedPrecondition},
		"one of two went":        {[]string{ana, ana + "2"}, "-" + ana, bob, mustMatch, codes.OK},
		"match was made to end":  {[]string{ana}, ana + "[expiration:1960-01-01T00:00:00Z]", bob, mustMatch, codes.FailedPrecondition},
		"unwanted match went":    {[]string{ana}, "-" + ana, bob, mustNotMatch, codes.OK},
		"unwanted match arrived": {nil, ana, bob, mustNotMatch, codes.FailedPrecondition},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testSchema, c.before...)
			n := w.node()
			w.write(c.unseen)
			before := w.latest()
			wantCode(t, n.try(request(c.write), c.preconditions...), c.want)
			if wrote := w.latest() != before; wrote != (c.want == codes.OK) {
				t.Errorf("wrote: %v", wrote)
			}
		})
	}
}

func TestWriteIsJudgedByTheNewestSchema(t *testing.T) {
	for before, after := range map[string]string{testSchema: withoutCaveat, withoutCaveat: testSchema} {
		w := newWorld(t, before)
		n := w.node()
		must.Get(w.node().writer.Schema(t.Context(), after, IdempotencyKey{}))
		if err := n.try(request(atWork)); (err == nil) != (after == testSchema) {
			t.Errorf("got %v under %s", err, after)
		}
	}
}

func TestPreconditionIsNotMetByWhatExpiredUnseen(t *testing.T) {
	w := newWorld(t, testSchema, ana+expires)
	n := w.node()
	w.now = 1_000_000
	w.step(w.sequencer.Tick)
	wantCode(t, n.try(request(bob), Precondition{Filter: owners, MustMatch: true}), codes.FailedPrecondition)
	wantCode(t, n.try(request("+"+ana)), codes.OK)
}

func TestUnknownOutcomeIsNotRepeated(t *testing.T) {
	n := newWorld(t, testSchema).node()
	n.failure = fault.Unavailable("no answer")
	if err := n.try(request(ana)); !errors.Is(err, n.failure) || n.proposals != 1 {
		t.Errorf("got %v after %d proposals", err, n.proposals)
	}
}

func TestWritesThatKeepAConditionTrueDoNotConflict(t *testing.T) {
	w := newWorld(t, testSchema, ana)
	n := w.node()
	n.meanwhile = func() { w.write(ana, ana+"2", "-"+bob) }
	wantCode(t, n.try(request("+"+bob), Precondition{Filter: owners, MustMatch: true}, Precondition{Filter: viewers}), codes.OK)
	if n.proposals != 1 {
		t.Errorf("%d proposals", n.proposals)
	}
}

func TestRetriesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, testSchema)
		n := w.node()
		n.unreserved = true
		n.meanwhile = func() { w.write(ana); w.write("-" + ana) }
		wantCode(t, n.try(request("+"+ana)), codes.Aborted)
	})
}

func TestCompareAndSwapLosesNoIncrement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients, each = 12, 5
		w := newWorld(t, testSchema, "doc:count#owner@user:0")
		var group sync.WaitGroup
		for range clients {
			group.Go(func() {
				for done := 0; done < each; {
					n := w.node()
					n.meanwhile = func() { time.Sleep(100 * time.Millisecond) }
					old := w.matching(n.stale, owners)[0]
					next := fmt.Sprint("doc:count#owner@user:", must.Get(strconv.Atoi(old.Subject.ID))+1)
					if err := n.try(request("-"+old.String(), next), Precondition{Filter: old.Filter(), MustMatch: true}); err == nil {
						done++
					} else if status.Code(err) != codes.FailedPrecondition {
						t.Error(err)
						return
					}
				}
			})
		}
		group.Wait()
		if got := w.matching(w.latest(), owners); len(got) != 1 || got[0].Subject.ID != strconv.Itoa(clients*each) {
			t.Errorf("the counter is %v", got)
		}
	})
}

func TestSchemaChangeUnderWrites(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile []string
		want      codes.Code
	}{
		"harmless ones on the same relation": {[]string{bob}, codes.OK},
		"one that it would strand":           {[]string{atWork}, codes.InvalidArgument},
		"one that is gone again":             {[]string{atWork, "-" + atWork}, codes.OK},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testSchema, bob)
			n := w.node()
			n.meanwhile = func() {
				for _, line := range c.meanwhile {
					w.write(line)
				}
				c.meanwhile = []string{bob}
			}
			_, err := n.writer.Schema(t.Context(), withoutCaveat, IdempotencyKey{})
			wantCode(t, err, c.want)
		})
	}
}

func TestSchemaScanThatOutlastsTheLogsWindowIsNotRepeated(t *testing.T) {
	w := newWorld(t, testSchema, bob)
	n := w.node()
	n.meanwhile = sync.OnceFunc(func() {
		for range 100 {
			w.now += 10_000_000
			w.write(bob)
		}
	})
	must.Get(n.writer.Schema(t.Context(), withoutCaveat, IdempotencyKey{}))
	if n.reads != 1 || n.proposals != 2 {
		t.Errorf("%d scans and %d proposals", n.reads, n.proposals)
	}
}

func TestDeletionTakesWhatArrivesMeanwhile(t *testing.T) {
	for _, size := range []int{3, pageRows + 3} {
		var lines []string
		for i := range size {
			lines = append(lines, fmt.Sprint(bob, i))
		}
		w := newWorld(t, testSchema, append(lines, ana)...)
		n := w.node()
		n.meanwhile = sync.OnceFunc(func() { w.write("-"+lines[0], "-"+lines[1], lines[2], atWork) })
		deleted := must.Get(n.writer.Delete(t.Context(), Deletion{Filter: viewers}))
		if left := w.matching(w.latest(), tuple.Filter{}); deleted.Count != size-1 || deleted.Partial || len(left) != 1 || n.reads != 1+size/pageRows {
			t.Errorf("of %d: %+v after %d reads, leaving %d", size, deleted, n.reads, len(left))
		}
	}
}

func TestDeletionIsPartialOnlyIfAMatchIsLeftAtItsCommit(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"deleted": func(w *world) { w.write("-" + ana + "2") },
		"expired": func(w *world) { w.now = 1_000_000 },
	} {
		w := newWorld(t, testSchema, ana+"1", ana+"2"+expires)
		n := w.node()
		n.meanwhile = sync.OnceFunc(func() { meanwhile(w) })
		if got := must.Get(n.writer.Delete(t.Context(), Deletion{Filter: owners, Limit: 1, AllowPartial: true})); got.Count != 1 || got.Partial {
			t.Errorf("with the rest %s, got %+v", name, got)
		}
	}
}

func TestADeletionCountsWhatIsLiveAtItsCommit(t *testing.T) {
	const later = "[expiration:1970-01-01T00:00:02Z]"
	for name, c := range map[string]struct {
		meanwhile []string
		want      int
	}{
		"as they were":  {want: 2},
		"made to last":  {[]string{ana + "1"}, 3},
		"renewed":       {[]string{ana + "1" + later}, 3},
		"made to lapse": {[]string{ana + "3" + expires}, 1},
	} {
		for _, key := range []string{"", "job"} {
			for _, partial := range []bool{false, true} {
				w := newWorld(t, testSchema, ana+"1"+expires, ana+"2"+later, ana+"3")
				deletion := Deletion{Filter: owners, IdempotencyKey: IdempotencyKey{Key: key}}
				if partial {
					w.write(ana+"4", ana+"5", ana+"6")
					deletion.Limit, deletion.AllowPartial = 3, true
				}
				n := w.node()
				n.meanwhile = sync.OnceFunc(func() {
					if c.meanwhile != nil {
						w.write(c.meanwhile...)
					}
					w.now = 1_000_000
				})
				got := must.Get(n.writer.Delete(t.Context(), deletion))
				live := func(revision tuple.Revision) int { return len(w.history.Tuples(revision, w.now)) }
				if removed := live(got.Revision-1) - live(got.Revision); got.Count != removed || got.Partial != partial || !partial && removed != c.want {
					t.Errorf("with rows %s and the key %q, got %+v, and %d were removed", name, key, got, removed)
				}
				if key == "" {
					continue
				}
				if again := must.Get(w.node().writer.Delete(t.Context(), deletion)); again != got {
					t.Errorf("with rows %s, got %+v, and then %+v", name, got, again)
				}
			}
		}
	}
}

func TestAKeyedDeletionCountsNothingExpired(t *testing.T) {
	w := newWorld(t, testSchema, ana+expires)
	n := w.node()
	n.meanwhile = func() { w.now = 1_000_000 }
	for _, try := range []string{"first try", "repeat"} {
		if must.Get(n.writer.Delete(t.Context(), Deletion{Filter: owners, IdempotencyKey: IdempotencyKey{Key: "job"}})).Count != 0 {
			t.Errorf("the %s counted a row that had expired", try)
		}
	}
}

// Sessions with ids that grow, and one lifetime, expire in the order in which they are read.
func TestARequestCommitsThoughItsFirstMatchesKeepExpiring(t *testing.T) {
	var rows []string
	for i := range 1000 {
		rows = append(rows, fmt.Sprintf("%s%03d[expiration:%s]", ana, i, time.UnixMilli(int64(100+100*i)).UTC().Format(time.RFC3339Nano)))
	}
	for name, call := range map[string]func(*Writer) (bool, error){
		"precondition": func(writer *Writer) (bool, error) {
			guarded := request(bob)
			guarded.Preconditions = []Precondition{{Filter: owners, MustMatch: true}}
			_, err := writer.Write(t.Context(), guarded)
			return true, err
		},
		"partial deletion": func(writer *Writer) (bool, error) {
			deleted, err := writer.Delete(t.Context(), Deletion{Filter: owners, Limit: 2, AllowPartial: true})
			return deleted.Partial, err
		},
	} {
		w := newWorld(t, testSchema, rows...)
		n := w.node()
		n.meanwhile = func() { w.now += tuple.Time(time.Second.Microseconds()) }
		if left, err := call(n.writer); !left || err != nil || n.proposals > 2 {
			t.Errorf("the %s gave %v and %v after %d proposals", name, left, err, n.proposals)
		}
	}
}

func TestDeletionLimit(t *testing.T) {
	w := newWorld(t, testSchema, bob+"1", bob+"2", bob+"3", bob+"4")
	_, err := w.node().writer.Delete(t.Context(), Deletion{Filter: viewers, Limit: 2})
	wantCode(t, err, codes.InvalidArgument)
	stale := w.node()
	for _, partial := range []bool{true, false} {
		if got := must.Get(stale.writer.Delete(t.Context(), Deletion{Filter: viewers, Limit: 2, AllowPartial: true})); got.Count != 2 || got.Partial != partial {
			t.Errorf("got %+v", got)
		}
	}
	if left := w.matching(w.latest(), viewers); len(left) != 0 {
		t.Errorf("left %v", left)
	}
}

// slowScans is a node on which a scan outlasts the grace of a key.
type slowScans struct{ *node }

func (s slowScans) Scan(ctx context.Context, snap *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	time.Sleep(10 * change.KeyGrace)
	s.write(ana + "2")
	return s.node.Scan(ctx, snap, f, after, limit)
}

func TestAKeyedDeletionOutlastsASlowScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, testSchema, ana)
		n := w.node()
		deletion := Deletion{Filter: owners, IdempotencyKey: IdempotencyKey{Key: "job"}}
		if deleted, err := New(slowScans{n}, n).Delete(t.Context(), deletion); deleted.Count != 2 || err != nil {
			t.Errorf("the deletion gave %+v and %v", deleted, err)
		}
	})
}
