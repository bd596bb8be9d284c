package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/wire"
)

// beginEpoch restarts every voter at once.
func beginEpoch(cluster *testcluster.Cluster) {
	before := cluster.Nodes[0].Node.Feed.Epochs()
	for _, do := range []func(*testcluster.Process){(*testcluster.Process).Stop, (*testcluster.Process).Start} {
		for _, v := range cluster.Voters {
			do(v)
		}
	}
	cluster.Await("an epoch", func() bool { return cluster.Nodes[0].Node.Feed.Epochs() != before })
	time.Sleep(5 * time.Second)
}

func TestTokensOfEveryEpochOutliveARestore(t *testing.T) {
	const row = "doc:a#viewer@user:ana"
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		var saved []*v1.ZedToken
		for range 3 {
			saved = append(saved, f.client.MustWrite(testcluster.Touch(row)))
			beginEpoch(cluster)
		}
		saved = append(saved, f.client.MustWrite(testcluster.Touch(row)))
		dir := f.backup()
		lost := f.client.MustWrite(testcluster.Delete(row))
		restored := start(f.T, "").mustRestore(dir)
		for _, token := range saved {
			if _, err := restored.check(wire.AtLeast(token), row); err != nil {
				f.Error(err)
			}
		}
		if _, err := restored.check(wire.AtLeast(lost), row); err == nil || !strings.Contains(err.Error(), "writes that were lost") {
			f.Errorf("a token from after the backup gave %v", err)
		}
	})
}

func TestAnImportResumesInALaterEpoch(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		rows := viewers(400)
		if _, err := f.load(slices.Insert(slices.Clone(rows), 200, "doc:x viewer ana")); err == nil {
			f.Fatal("a bad row was imported")
		}
		beginEpoch(cluster)
		f.Resume = true
		if totals := f.mustLoad(rows); totals.Resumed == 0 {
			f.Errorf("%+v", totals)
		}
	})
}

func TestTheNoteOfAReleasedProgramIsFoundInAnyEpoch(t *testing.T) {
	simulate(t, testSchema, func(f fixture, cluster *testcluster.Cluster) {
		for laterEpochs := range 2 {
			beginEpoch(cluster)
			name := must.Get(token.Issuer(f.client.MustWrite(nil).GetToken()))
			sum := sha256.Sum256(fmt.Appendf(name, "%s\x00", must.Get(filepath.Abs("rows.txt"))))
			must.Do(os.WriteFile(filepath.Join(f.LedgerDir, fmt.Sprintf("import-%.16x", sum)), []byte("{\"nonce\":\"N\"}\n{\"in_doubt\":true}\n"), 0o600))
			for range laterEpochs {
				beginEpoch(cluster)
			}
			first := viewersOf(fmt.Sprint("first", laterEpochs), 2)
			f.wantNoResume(fmt.Sprint(laterEpochs, " epochs later"), first)
			f.Resume = false
			f.mustLoad(viewersOf(fmt.Sprint("afresh", laterEpochs), 2))
			f.wantNoResume(fmt.Sprint(laterEpochs, " epochs and another run later"), first)
			f.ageNotes()
			next := viewersOf(fmt.Sprint("next", laterEpochs), 200)
			f.failAfter(next)
			if _, err := f.load(next); !errors.Is(err, errMayHaveCommitted) { // That guard comes after the one for doubts.
				f.Errorf("once the doubt was a day old, a mended run gave %v", err)
			}
			f.Resume = false
			if totals := f.mustLoad(next); totals.Resumed == 0 {
				f.Errorf("%+v", totals)
			}
		}
	})
}
