package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// adviceTimeout is how long a run that has failed may take to find out what to advise.
const adviceTimeout = 5 * time.Second

// errCannotResume ends a resumed run that can tell neither that its commit has been made, nor that it has not.
var errCannotResume = errors.New("nothing was changed, and --resume cannot tell whether anything should be")

var (
	errNoNote = fmt.Errorf("%w: there is no note here of an unfinished run with these file names. That run may have finished, or have been "+
		"on another machine: `pemba audit` shows whether it committed. To import the rows anyway, leave --resume out. "+
		"A run that was given --id NAME from its start can be resumed anywhere, with the same --id", errCannotResume)
	errOtherRows = fmt.Errorf("%w: an earlier run with these file names may have committed, and is not noted to have had these rows. "+
		"`pemba audit` shows whether it did. To import these anyway, leave --resume out", errCannotResume)
	errOtherJob = fmt.Errorf("%w: the note of the last run with these file names does not show that it had these rows, so it may be another job's. "+
		"If you know that this job's first run failed, leave --resume out: `pemba audit` shows whether it committed. "+
		"A run that was given --id NAME from its start can be resumed with any rows", errCannotResume)
	errMayHaveCommitted = fmt.Errorf("%w: the input may have changed since the last run with these file names, and the cluster has an import that "+
		"may have been this job's. If you know that this job has not committed, leave --resume out: that run will send only what is not yet staged. "+
		"`pemba audit` shows the imports. A run that was given --id NAME from its start can be resumed with any rows", errCannotResume)
	errIDUsed = errors.New("nothing was changed: the cluster has already committed an import under this --id. Either it had other rows, " +
		"or it went through a node that had yet to be upgraded, which does not record them. If these rows are a new import, choose a new --id")
)

// isNamed reports whether the cluster can recognise the run without its ledger: by its ID, or by its backup.
func (r *run) isNamed() bool { return r.ID != "" || r.backup != "" }

// nameLoad returns a commit that has only its names. The cluster commits a name at most once.
func (r *run) nameLoad(ctx context.Context, p *pass) (names loading.Commit, err error) {
	switch {
	case r.backup != "", r.isShared():
		names.Load = r.sharedLoad() // For the ledger alone: the cluster knows a restore by its backup, and a shared load by all its rows.
	case r.ID != "":
		names.Load, names.RecordAs = loading.NamedLoad(r.ID, p.sum.text())
		err = r.checkNamedFromStart(ctx, p, names.Load)
	case r.Resume:
		names.Since = r.ledger.since
		names.Load, err = r.nameFromLedger(ctx, p)
	default:
		names.Load, names.Since = loading.LoadID(p.sum.text(), r.ledger.nonce), r.ledger.since
	}
	return names, err
}

// nameFromLedger names a resumed run that has no ID. Its ledger is found by the files' names alone, so it may be another
// run's, and vouches only for the rows that it has sent. Any others must continue it and be new to the cluster, with no run in doubt.
func (r *run) nameFromLedger(ctx context.Context, p *pass) (loading.ID, error) {
	anyRun := loading.LoadID(p.sum.text(), "")
	switch {
	case r.ledger.load.AnyRun() == anyRun:
		return r.ledger.load, nil
	case r.ledger.inDoubt || r.ledger.doubtBeside:
		return anyRun, cmp.Or(r.checkRowsAreNew(ctx, p), errOtherRows)
	}
	if err := r.checkRowsAreNew(ctx, p); err != nil {
		return anyRun, err
	}
	return anyRun, r.checkContinuesLedger(ctx, p)
}

// checkContinuesLedger refuses rows that the ledger has not sent, unless they are those of its run. Parts in common do
// not show that, since two jobs may have some. The same files do, and mended ones can do no harm if the job is new.
func (r *run) checkContinuesLedger(ctx context.Context, p *pass) error {
	switch sameFiles := r.input != "" && r.input == r.ledger.input; {
	case !r.ledger.hasOriginal(p.digests), r.Overwrite && !sameFiles:
		return errOtherJob
	case sameFiles:
		return nil
	}
	if isNew, err := r.neverCommitted(ctx); isNew || err != nil {
		return err
	}
	return errors.Join(errMayHaveCommitted, r.ledger.note(entry{Bequeathed: true}))
}

// unfinished returns the error of a run that has left something to take up, with advice that will work.
func (r *run) unfinished(ctx context.Context, cause error) error {
	e := &UnfinishedError{Cause: cause, InDoubt: r.ledger.inDoubt, Restore: r.backup != "", NeedsSameFiles: !r.isNamed() && r.Overwrite}
	if r.isNamed() || r.Overwrite || e.InDoubt {
		return e
	}
	ctx, cancel := context.WithTimeout(ctx, adviceTimeout)
	defer cancel()
	if isNew, err := r.neverCommitted(ctx); err == nil && !isNew { // A run that was stopped, or lost its nodes, needs no mending.
		e.NeedsSameFiles, e.Bequeathed = true, r.ledger.note(entry{Bequeathed: true}) == nil && r.ledger.bequeathsTo(r.input)
	}
	return e
}

// checksumOf returns that of some files, or nothing if one is a pipe.
func checksumOf(files []File) (string, error) {
	sum := sha256.New()
	for _, f := range files {
		start, err := seek(f.Reader, io.SeekCurrent)
		if isPipe := err != nil; isPipe {
			return "", nil
		}
		sizeBytes, err := io.Copy(sum, f.Reader)
		if err == nil {
			_, err = f.Reader.(io.Seeker).Seek(start, io.SeekStart)
		}
		if err != nil {
			return "", fmt.Errorf("%s cannot be read: %w", f.Name, err)
		}
		fmt.Fprintf(sum, "%020d", sizeBytes)
	}
	return hex.EncodeToString(sum.Sum(nil)), nil
}

// checkNamedFromStart refuses a resumed run that seems to have committed before it was given its ID.
func (r *run) checkNamedFromStart(ctx context.Context, p *pass, load loading.ID) error {
	if r.ledger.nonce != "" {
		return nil
	}
	if token, err := r.committedAt(ctx, load); token != "" || err != nil {
		return err
	}
	return r.checkRowsAreNew(ctx, p)
}

// checkRowsAreNew refuses rows that a run with no ID has imported, in any order.
func (r *run) checkRowsAreNew(ctx context.Context, p *pass) error {
	for _, content := range []string{p.sum.text(), strings.Join(p.digests, "")} { // The second is what 0d57b4c called them.
		switch token, err := r.committedAt(ctx, loading.LoadID(content, "")); {
		case err != nil:
			return err
		case token != "":
			return fmt.Errorf("%w: the cluster imported the same rows at %s, and no note here says whether that was this run. "+
				"If it was, the import is done. To import them again, leave --resume out", errCannotResume, token)
		}
	}
	return nil
}

// checkSameRows refuses to call a named run done if its name was committed with other rows.
func (r *run) checkSameRows(ctx context.Context, recorded loading.ID) error {
	if token, err := r.committedAt(ctx, recorded); token != "" || err != nil {
		return err
	}
	return errIDUsed
}

// committedAt returns the token of a load's commit, if it has had one.
func (r *run) committedAt(ctx context.Context, load loading.ID) (token string, _ error) {
	outcome, err := r.inquire(ctx, loading.Commit{Load: load})
	return outcome.WrittenAt, err
}

// inquire sends a commit that cannot succeed, since nobody has staged its part.
func (r *run) inquire(ctx context.Context, request loading.Commit) (outcome loading.Outcome, _ error) {
	request.Parts = []loading.ID{randomID()}
	err := retry(ctx, r.Nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		outcome, err = loading.Client{Conn: node}.Commit(ctx, request)
		return err
	})
	return outcome, plain(err)
}
