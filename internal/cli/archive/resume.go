package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// errCannotResume ends a resumed run that can tell neither that its commit has been made, nor that it has not.
var errCannotResume = errors.New("nothing was changed, and --resume cannot tell whether anything should be")

var errOtherRows = fmt.Errorf("%w: an earlier run with these file names had other rows, and may have committed them. "+
	"To import these as well, leave --resume out", errCannotResume)

var errUnknownRows = fmt.Errorf("%w: an earlier release sent a commit with these file names, and did not note its rows. "+
	"They may have been these in another order: `pemba audit` shows whether it committed. To import these anyway, leave --resume out", errCannotResume)

// nameLoad returns the name under which to commit the rows of a pass, which the cluster commits at most once.
//
// A ledger is found by the files' names alone, so it may be another run's. It vouches only for the rows that it has sent.
// Any others are committed by a resumed run only if the cluster has never imported them, in any order, and has
// committed no run with the same names that is still in doubt.
func (r *run) nameLoad(ctx context.Context, p *pass) (loading.ID, error) {
	content, ordered := p.sum.text(), strings.Join(p.digests, "")
	noted, anyRun := r.ledger.load, loading.LoadID(content, "")
	switch {
	case r.backup != "":
		return loading.ID{}, nil // The cluster knows a restore by its backup.
	case !r.Resume:
		return loading.LoadID(content, r.ledger.nonce), nil
	case bytes.HasPrefix(noted[:], anyRun.Significant()):
		return noted, nil
	case r.ledger.inDoubt && noted != loading.ID{}:
		return noted, errOtherRows
	case r.ledger.inDoubt:
		if load, token, err := r.firstCommitted(ctx, releasedNames(ordered, r.ledger.nonce)...); token != "" || err != nil {
			return load, err
		}
	}
	_, token, err := r.firstCommitted(ctx, anyRun, loading.LoadID(ordered, "")) // The second is what 0d57b4c called them.
	if token != "" {
		err = fmt.Errorf("%w: the cluster imported the same rows at %s, and no note here says whether that was this run. "+
			"If it was, the import is done. To import them again, leave --resume out", errCannotResume, token)
	}
	if err == nil && (r.ledger.inDoubt || slices.Contains(r.ledger.doubted, loading.ID{})) {
		err = errUnknownRows
	}
	if err != nil {
		return anyRun, err
	}
	if _, token, err = r.firstCommitted(ctx, r.ledger.doubted...); token != "" {
		err = errOtherRows
	}
	for _, load := range r.ledger.doubted {
		if bytes.HasPrefix(load[:], anyRun.Significant()) {
			return load, err // Its commit may still be on its way.
		}
	}
	return anyRun, err
}

// firstCommitted returns the first of some loads that has been committed, and its token, or no token.
func (r *run) firstCommitted(ctx context.Context, loads ...loading.ID) (_ loading.ID, token string, _ error) {
	for _, load := range loads {
		if token, err := r.committedAt(ctx, load); token != "" || err != nil {
			return load, token, err
		}
	}
	return loading.ID{}, "", nil
}

// releasedNames returns what 0d57b4c and 4706286 called a load. Their ledgers do not say.
func releasedNames(content, nonce string) []loading.ID {
	older := sha256.Sum256([]byte(nonce + content))
	if nonce == "" {
		return []loading.ID{loading.ID(older[:])}
	}
	return []loading.ID{loading.LoadID(content, nonce), loading.ID(older[:])}
}

// committedAt returns the token of a load's commit, if it has had one. It asks by a commit that cannot succeed,
// since nobody has staged its part.
func (r *run) committedAt(ctx context.Context, load loading.ID) (token string, _ error) {
	var missing loading.ID
	_, _ = rand.Read(missing[:]) // It never fails.
	err := retry(ctx, r.Nodes, 0, func(node grpc.ClientConnInterface) error {
		outcome, err := loading.Client{Conn: node}.Commit(ctx, loading.Commit{Load: load, Parts: []loading.ID{missing}})
		token = outcome.WrittenAt
		return err
	})
	return token, plain(err)
}
