package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
		f.Resume = true
		if totals := f.mustLoad([]string{text}); !totals.Repeated {
			t.Errorf("after %s: %+v", release, totals)
		}
		f.want(nil)
	}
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
