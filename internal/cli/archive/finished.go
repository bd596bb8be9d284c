package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// A job whose rows have changed since it committed looks just like the mended rows of a run that failed. So those are
// resumed only if the job cannot have committed: if every load in the cluster is one that another command has finished
// on this machine. A file that stays for good lists those, each with the name of its ledger.

// maxFinished is how many of them fit a call with ease.
const maxFinished = 20_000

func (im *Importer) finishedPath(cluster []byte) string {
	return filepath.Join(im.LedgerDir, fmt.Sprintf("finished-%.16x", sha256.Sum256(cluster)))
}

// noteFinished lists the run's load. It needs no sync, and may fail: a load that is not listed only has more refused.
func (r *run) noteFinished() {
	if r.committed == (loading.ID{}) {
		return
	}
	if file, err := os.OpenFile(r.finishedPath(r.cluster), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		_, _ = fmt.Fprintf(file, "\n%x %s\n", r.committed[:], filepath.Base(r.ledger.path))
		_ = file.Close()
	}
}

// finishedByOthers returns the loads of the commands that had an ID, or other file names.
func (r *run) finishedByOthers() (loads []loading.ID, _ error) {
	listed, err := os.ReadFile(r.finishedPath(r.cluster))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	own := filepath.Base(r.ledger.path)
	for line := range strings.SplitSeq(string(listed), "\n") {
		var load loading.ID
		digits, ledger, _ := strings.Cut(line, " ")
		if isWhole := len(ledger) == len(own); isWhole && ledger != own && load.UnmarshalText([]byte(digits)) == nil {
			loads = append(loads, load)
		}
	}
	return loads[:min(len(loads), maxFinished)], err
}

// neverCommitted reports whether it is certain that no run of this job has committed, whatever its rows were.
func (r *run) neverCommitted(ctx context.Context) (bool, error) {
	known, err := r.finishedByOthers()
	if err != nil {
		return false, err
	}
	outcome, err := r.inquire(ctx, loading.Commit{Load: randomID(), Known: known})
	return outcome.AllKnown, err
}
