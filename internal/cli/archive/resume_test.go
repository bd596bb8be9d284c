package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// loadUnheard runs an import that is killed as it commits, before or after the commit lands.
func (f fixture) loadUnheard(rows []string, lands bool) {
	f.Helper()
	f.onCommit(func(call func() error) error {
		if lands {
			must.Do(call())
		}
		return errors.New("killed")
	})
	if _, err := f.load(rows); err == nil {
		f.Fatal("the run was not cut short")
	}
}

// wantNoResume expects a resumed run to be refused, and again once another job has left a note in its place.
func (f fixture) wantNoResume(when string, rows []string) {
	f.Helper()
	f.Resume = true
	if _, err := f.load(rows); !errors.Is(err, errCannotResume) {
		f.Errorf("%s, the run gave %v", when, err)
	}
	f.failAtOnce()
	if _, err := f.load(rows); !errors.Is(err, errCannotResume) || errors.Is(err, errOtherJob) { // That guard would hide the others.
		f.Errorf("%s, with another job's note, the run gave %v", when, err)
	}
}

func TestAnotherJobsNoteCommitsNoRunTwice(t *testing.T) {
	other := []string{"doc:other#viewer@user:bo"}
	for name, second := range map[string]func(fixture){
		"in doubt": func(f fixture) { f.loadUnheard(other, false) },
		"stopped by a bad row": func(f fixture) {
			if _, err := f.load(append(viewers(300)[200:], "nonsense")); err == nil {
				f.Fatal("a bad row was imported")
			}
		},
	} {
		f, rows := start(t, testSchema), viewers(5)
		f.Overwrite = true
		f.loadUnheard(rows, true)
		second(f)
		f.client.MustWrite(testcluster.Delete(rows[0]))
		f.Resume = true
		if _, err := f.load(rows); !errors.Is(err, errCannotResume) {
			t.Errorf("after a job that was %s, the run gave %v", name, err)
		}
		f.want(rows[1:])
	}
}

func TestRowsInAnotherOrderAreNotCommittedTwiceWithoutANote(t *testing.T) {
	for _, size := range []int{5, 200} {
		f, rows := start(t, testSchema), viewers(size)
		f.Overwrite = true
		rows = append(rows, rows[1]) // A repeat counts whether or not it is in the same chunk.
		f.loadUnheard(rows, true)
		f.client.MustWrite(testcluster.Delete(rows[0]))
		f.LedgerDir = t.TempDir()
		f.wantNoResume(fmt.Sprintf("with %d rows", size), slices.Sorted(slices.Values(rows)))
		f.want(rows[1:size])
	}
}

func TestNoOtherJobErasesTheDoubtAboutARun(t *testing.T) {
	rows := viewers(5)
	for name, lose := range map[string]func(fixture){
		"a later job": func(f fixture) {
			f.loadUnheard(rows[:4], true)
			f.mustLoad(rows[1:2])
		},
		"a running job": func(f fixture) {
			beside := fixture{t, new(*f.Importer), f.client}
			beside.Nodes = slices.Clone(f.Nodes)
			f.onCommit(func(call func() error) error {
				beside.loadUnheard(rows[:4], true)
				return call()
			})
			f.mustLoad(rows[1:2])
		},
		"an empty pipe": func(f fixture) {
			f.loadUnheard(rows[:4], true)
			f.Resume = true
			_, _ = f.load(nil)
		},
	} {
		f := start(t, testSchema)
		f.Overwrite = true
		lose(f)
		f.client.MustWrite(testcluster.Delete(rows[0]))
		f.wantNoResume("with one more row, after "+name, rows)
		f.want(rows[1:4])
	}
}

func TestARunIsNotResumedWhileItIsStillGoing(t *testing.T) {
	for _, besideAnother := range []bool{false, true} {
		f, rows := start(t, testSchema), viewers(5)
		f.Overwrite = true
		again := fixture{t, new(*f.Importer), f.client}
		again.Nodes, again.Resume = slices.Clone(f.Nodes), true
		endOther := func() error { return nil }
		if besideAnother {
			f.loadUnheard(rows[:1], false)
			endOther = must.Get(openLocked(must.Get(filepath.Glob(filepath.Join(f.LedgerDir, "*")))[0])).Close
		}
		f.onCommit(func(call func() error) error {
			must.Do(endOther())
			if _, err := again.load(rows); !errors.Is(err, errCannotResume) {
				t.Errorf("beside the first run, the second gave %v", err)
			}
			f.want(nil)
			return call()
		})
		f.mustLoad(rows)
	}
}

// noteRefusedResume leaves the note of a resumed run whose commit of these rows was refused.
func (f fixture) noteRefusedResume(texts []string) {
	f.failAtOnce()
	var rows []row
	for _, text := range texts {
		rows = append(rows, row{text: text})
	}
	sum := sumOf(rows)
	note := must.Get(openLedger(must.Get(filepath.Glob(filepath.Join(f.LedgerDir, "*")))[0], true))
	must.Do(errors.Join(note.noteDoubt(loading.LoadID(sum.text(), ""), false), note.close()))
}

func TestARunThatWasResumedElsewhereDoesNotCommitAgain(t *testing.T) {
	for _, size := range []int{5, 200} {
		f, rows := start(t, testSchema), viewers(size)
		f.Overwrite = true
		elsewhere := fixture{t, new(*f.Importer), f.client}
		elsewhere.Nodes, elsewhere.Resume, elsewhere.LedgerDir = slices.Clone(f.Nodes), true, t.TempDir()
		f.onCommit(func(call func() error) error {
			elsewhere.noteRefusedResume(rows) // With no note of these rows, it would refuse.
			elsewhere.mustLoad(rows)
			f.client.MustWrite(testcluster.Delete(rows[0]))
			return call()
		})
		if totals := f.mustLoad(rows); !totals.Repeated {
			t.Errorf("%+v", totals)
		}
		f.want(rows[1:])
		f.mustLoad(rows) // A new run imports them again.
		f.want(rows)
	}
}

func TestTheLateCommitOfANamedRunIsNotASecond(t *testing.T) {
	f, rows := start(t, testSchema), viewers(5)
	f.Overwrite, f.ID = true, "first"
	var late func() error
	f.onCommit(func(call func() error) error {
		late = call
		return errors.New("killed")
	})
	_, _ = f.load(rows)
	f.Resume, f.LedgerDir = true, t.TempDir()
	f.mustLoad(rows)
	f.client.MustWrite(testcluster.Delete(rows[0]))
	must.Do(late())
	f.want(rows[1:])
}

func TestAReplacedRunWhoseCommitMayYetLandIsNotResumed(t *testing.T) {
	f, rows := start(t, testSchema), viewers(5)
	f.loadUnheard(rows[1:], false)
	f.mustLoad(rows[:1])
	f.wantNoResume("before its commit", rows[1:])
	f.want(rows[:1])
}

func TestAResumedRunCommitsRowsThatAnOlderRunImportedToo(t *testing.T) {
	f, rows := start(t, testSchema), viewers(5)
	f.Overwrite = true
	f.mustLoad(rows)
	f.client.MustWrite(testcluster.Delete(rows[0]))
	f.loadUnheard(rows, false)
	f.Resume = true
	if totals := f.mustLoad(rows); totals.Repeated {
		t.Errorf("%+v", totals)
	}
	f.want(rows)
}

func TestAJobLeavesTheNoteOfOneThatIsRunning(t *testing.T) {
	f, rows := start(t, testSchema), viewers(5)
	f.Overwrite = true
	beside := fixture{t, new(*f.Importer), f.client}
	f.onCommit(func(call func() error) error {
		beside.mustLoad(rows[4:])
		return errors.Join(call(), errors.New("killed"))
	})
	if _, err := f.load(rows); err == nil {
		t.Fatal("the run was not cut short")
	}
	f.Resume = true
	if totals := f.mustLoad(rows); !totals.Repeated {
		t.Errorf("%+v", totals)
	}
}

func TestTheNoteOfAReleasedProgramCommitsNoRunTwice(t *testing.T) {
	const nonce, text = "NONCE", "doc:plan#viewer@user:ana"
	content := (&chunk{rows: []row{{text: text}}}).settle(true)
	second := sha256.Sum256([]byte(nonce + content))
	for release, load := range map[string]loading.ID{"4706286": loading.ID(second[:]), "0d57b4c": loading.LoadID(content, nonce)} {
		f := start(t, testSchema)
		f.Overwrite = true
		f.loadUnheard([]string{text}, false)
		note := must.Get(filepath.Glob(filepath.Join(f.LedgerDir, "*")))[0]
		must.Do(os.WriteFile(note, fmt.Appendf(nil, "{\"nonce\":%q}\n{\"in_doubt\":true}\n", nonce), 0o600))
		small := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must.Get(wire.Relationship(tuple.MustParse(text)))}}
		must.Get(loading.Client{Conn: f.client.Conn}.Commit(t.Context(), loading.Commit{Load: load, Small: must.Get(proto.Marshal(small))}))
		f.client.MustWrite(testcluster.Delete(text))
		f.wantNoResume("after "+release, []string{text})
		f.want(nil)
	}
}

func TestAReleasedRunThatWasItselfResumedIsToldOfItsCommit(t *testing.T) {
	const text = "doc:plan#viewer@user:ana"
	f := start(t, testSchema)
	f.Overwrite = true
	f.loadUnheard([]string{text}, false)
	must.Do(os.WriteFile(must.Get(filepath.Glob(filepath.Join(f.LedgerDir, "*")))[0], []byte(`{"in_doubt":true}`), 0o600))
	small := &v1.ImportBulkRelationshipsRequest{Relationships: []*v1.Relationship{must.Get(wire.Relationship(tuple.MustParse(text)))}}
	load := loading.LoadID((&chunk{rows: []row{{text: text}}}).settle(true), "")
	outcome := must.Get(loading.Client{Conn: f.client.Conn}.Commit(t.Context(), loading.Commit{Load: load, Small: must.Get(proto.Marshal(small))}))
	f.Resume = true
	if _, err := f.load([]string{text}); !errors.Is(err, errCannotResume) || !strings.Contains(err.Error(), outcome.WrittenAt) {
		t.Error(err)
	}
}

// resumeReleasedRun commits two rows as 0d57b4c would have, and revokes one. It then resumes with the rows in another order.
func resumeReleasedRun(t *testing.T, keepNote bool, otherRuns ...[]string) {
	const nonce, kept, revoked = "NONCE", "doc:plan#viewer@user:ana", "doc:plan#viewer@user:eve"
	f := start(t, testSchema)
	f.Overwrite = true
	if keepNote {
		f.loadUnheard([]string{kept, revoked}, false)
		note := must.Get(filepath.Glob(filepath.Join(f.LedgerDir, "*")))[0]
		must.Do(os.WriteFile(note, fmt.Appendf(nil, "{\"nonce\":%q}\n{\"in_doubt\":true}\n", nonce), 0o600))
	}
	small := new(v1.ImportBulkRelationshipsRequest)
	for _, text := range []string{kept, revoked} {
		small.Relationships = append(small.Relationships, must.Get(wire.Relationship(tuple.MustParse(text))))
	}
	load := loading.LoadID((&chunk{rows: []row{{text: kept}, {text: revoked}}}).settle(true), nonce)
	must.Get(loading.Client{Conn: f.client.Conn}.Commit(t.Context(), loading.Commit{Load: load, Small: must.Get(proto.Marshal(small))}))
	f.client.MustWrite(testcluster.Delete(revoked))
	for _, rows := range otherRuns {
		f.mustLoad(rows)
	}
	f.Resume = true
	if keepNote {
		f.wantNoResume("in another order", []string{revoked, kept})
	} else if _, err := f.load([]string{revoked, kept}); !errors.Is(err, errNoNote) {
		t.Errorf("with no note, the run gave %v", err)
	}
	if f.client.MustAllow(wire.Latest(), revoked) {
		t.Error("the run was committed again")
	}
}

func TestAReleasedRunInDoubtIsNotCommittedAgainInAnotherOrder(t *testing.T) {
	resumeReleasedRun(t, true)
}

func TestAReleasedRunStaysInDoubtAfterOthersWithItsFileNames(t *testing.T) {
	resumeReleasedRun(t, true, viewersOf("menu", 2), viewersOf("memo", 2))
}

func TestAReleasedRunWithoutItsNoteIsNotCommittedAgainInAnotherOrder(t *testing.T) {
	resumeReleasedRun(t, false)
}

func TestAnAlignedTableThatIsCutShortIsRefused(t *testing.T) {
	whole := string(must.Get(os.ReadFile(filepath.Join("testdata", "psql", "slashes.aligned"))))
	want := must.Get(rowsOf("whole", strings.NewReader(whole)))
	for size := strings.Index(whole, "-\n") + 2; size < len(whole); size++ {
		if got, err := rowsOf("cut", strings.NewReader(whole[:size])); err == nil && fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("%q gave %q", whole[:size], got)
		}
	}
}

func TestAnotherJobsNoteCommitsNoChangedRows(t *testing.T) {
	stoppedAfter := func(rows []string) func(fixture) {
		return func(f fixture) { f.failAfter(rows) }
	}
	for name, otherJob := range map[string]func(fixture){
		"nothing":          fixture.failAtOnce,
		"other rows":       stoppedAfter(viewersOf("menu", 200)),
		"some of the rows": stoppedAfter(slices.Concat(viewers(300)[100:], viewersOf("menu", 200))),
	} {
		for _, size := range []int{5, 300} {
			f, rows := start(t, testSchema), viewers(size+1)
			f.Overwrite = true
			f.loadUnheard(rows[:size], true)
			f.client.MustWrite(testcluster.Delete(rows[0]))
			f.LedgerDir = t.TempDir()
			otherJob(f)
			f.Resume = true
			for try := range 2 { // What the first stages must not vouch for the second.
				if _, err := f.load(rows); !errors.Is(err, errCannotResume) {
					t.Errorf("try %d of %d rows, after a job that staged %s, gave %v", try, size, name, err)
				}
			}
			f.want(rows[1:size])
		}
	}
}

func TestPartsInCommonDoNotMakeANoteThisJobs(t *testing.T) {
	for _, overwrite := range []bool{true, false} {
		f, rows := start(t, testSchema), viewers(301)
		f.Overwrite = overwrite
		f.mustLoad(rows[:300])
		f.client.MustWrite(testcluster.Delete(rows...))
		if overwrite { // The job had run on another machine.
			f.LedgerDir = t.TempDir()
		}
		f.failAfter(rows[:200])
		f.Resume = true
		if _, err := f.load(rows); !errors.Is(err, map[bool]error{true: errOtherJob, false: errMayHaveCommitted}[overwrite]) {
			t.Errorf("with --overwrite=%v, the run gave %v", overwrite, err)
		}
		f.want(nil)
	}
}

func TestAJobFromElsewhereWhoseRowsAreAllGoneIsNotTakenForAMendedOne(t *testing.T) {
	rows := viewers(301)
	for _, first := range [][]string{rows[:300], rows[295:300]} { // The second has no part at all.
		for _, elsewhere := range []bool{true, false} {
			f := start(t, testSchema)
			f.mustLoad(first)
			f.client.MustWrite(testcluster.Delete(rows...))
			if elsewhere {
				f.LedgerDir = t.TempDir()
			}
			f.failAfter(rows[:200])
			f.Resume = true
			if _, err := f.load(rows); !errors.Is(err, errMayHaveCommitted) {
				t.Errorf("after %d rows, with elsewhere=%v, the run gave %v", len(first), elsewhere, err)
			}
			f.want(nil)
			f.Resume = false
			if totals := f.mustLoad(rows); totals.Resumed != len(rows) {
				t.Errorf("a new run sent rows again: %+v", totals)
			}
			f.want(rows)
		}
	}
}

func TestAMendedRunThatFollowsItsAdviceSendsOnlyWhatIsMissing(t *testing.T) {
	other := func(f fixture, size int) {
		must.Get(f.Import(t.Context(), File{Name: "other.txt", Reader: strings.NewReader(strings.Join(viewersOf("menu", size), "\n") + "\n")}))
	}
	for name, c := range map[string]struct {
		before  func(fixture)
		resumes bool
	}{
		"a small import of other files": {func(f fixture) { other(f, 5) }, true},
		"a large one":                   {func(f fixture) { other(f, 100) }, true},
		"a named one":                   {func(f fixture) { f.ID = "first"; f.mustLoad(viewersOf("menu", 5)); f.ID = "" }, true},
		"one on another machine":        {func(f fixture) { other(f, 5); f.LedgerDir = t.TempDir() }, false},
		"one of the same files":         {func(f fixture) { f.mustLoad(viewersOf("menu", 5)) }, false},
	} {
		f, rows := start(t, testSchema), viewers(300)
		c.before(f)
		_, err := f.load(append(rows[:200:200], "nonsense"))
		if f.Resume = strings.Contains(fmt.Sprint(err), "--resume"); err == nil || f.Resume != c.resumes {
			t.Fatalf("after %s, the bad row gave %v", name, err)
		}
		if totals := f.mustLoad(rows); totals.Resumed < 40 {
			t.Errorf("after %s: %+v", name, totals)
		}
	}
}

func TestARunThatOverwritesIsResumedWithTheSameFilesButNoPipe(t *testing.T) {
	f, rows := start(t, testSchema), viewers(300)
	f.Overwrite, f.Streams = true, 1
	text := strings.Join(rows, "\n") + "\n"
	ctx, kill := context.WithCancel(t.Context())
	f.Progress = func(Totals) { kill() }
	if _, err := f.Import(ctx, File{Name: "rows.txt", Reader: strings.NewReader(text)}); err == nil || !strings.Contains(err.Error(), "the same files") {
		t.Fatalf("the first run gave %v", err)
	}
	f.Resume = true
	if _, err := f.Import(t.Context(), File{Name: "rows.txt", Reader: bytes.NewBufferString(text)}); !errors.Is(err, errOtherJob) {
		t.Errorf("from a pipe, the run gave %v", err)
	}
	if totals := f.mustLoad(rows); totals.Resumed == 0 {
		t.Errorf("%+v", totals)
	}
	f.want(rows)
}

func TestANewRunFromAPipeDependsOnNoPartThatACommitMayHaveUsedUp(t *testing.T) {
	f, rows := start(t, testSchema), viewers(300)
	fromPipe := func(rows []string) (Totals, error) {
		return f.Import(t.Context(), File{Name: "rows.txt", Reader: bytes.NewBufferString(strings.Join(rows, "\n") + "\n")})
	}
	f.mustLoad(rows[:1])
	if _, err := fromPipe(rows); err == nil || !strings.Contains(err.Error(), "in the cluster already") {
		t.Fatalf("a row that exists gave %v", err)
	}
	if totals, err := fromPipe(rows[1:]); err != nil || totals.Resumed > 0 {
		t.Errorf("the mended pipe gave %+v and %v", totals, err)
	}
	f.want(rows)
}

func TestARunThatWasStoppedIsToldToResumeWhateverTheClusterHasImported(t *testing.T) {
	f, rows := start(t, testSchema), viewers(300)
	f.mustLoad(viewersOf("menu", 5))
	ctx, stop := context.WithCancel(t.Context())
	f.Streams, f.Progress = 1, func(Totals) { stop() }
	_, err := f.Import(ctx, File{Name: "rows.txt", Reader: strings.NewReader(strings.Join(rows, "\n") + "\n")})
	if f.Resume = true; !strings.Contains(fmt.Sprint(err), "with --resume") || f.mustLoad(rows).Resumed == 0 {
		t.Errorf("the stopped run gave %v", err)
	}
}
