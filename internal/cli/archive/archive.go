// Package archive moves relationships between files and a running cluster, as a client of its API.
//
// A file holds relationships in zed's text form, CSV or JSON Lines. The files of an import are cut into chunks, which are staged
// several at a time and then committed together (see package loading). A backup is a file in the text form, with the schema of the same snapshot.
// A continuous backup is several of those, and the changes since the first.
package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// Importer imports files.
type Importer struct {
	// Nodes take the streams in turn. There must be at least one.
	Nodes []grpc.ClientConnInterface
	// Streams is how many chunks are staged at once.
	Streams int
	// ChunkRows is about how many relationships a chunk holds. Zero means 500,000.
	ChunkRows int
	// Overwrite replaces relationships that exist or are repeated, which are otherwise errors.
	Overwrite bool
	Columns
	// ID, if set, names the run. The cluster commits a name only once, whatever the rows.
	ID string
	// Resume takes up an unfinished run with the same cluster and ID. With no ID, it takes up the last run with the same
	// file names, and fails unless LedgerDir has a note of one that fits the rows.
	Resume bool
	// Member says which of several machines this is, if they share the load. They must all have the same ID, or backup.
	Member loading.Member
	// Waiting, if set, is told now and then which of those machines have yet to stage their rows. It is told of
	// none once a load of several parts is being sorted.
	Waiting func(missing []int)
	// LedgerDir is where runs note their progress.
	LedgerDir string
	// Progress, if set, is given the totals so far after each chunk, one call at a time.
	Progress func(Totals)
	// Report, if set, tells the user that the import has landed. Until it has, a resumed run does not commit again.
	Report func(Totals) error

	// keepEvery replaces keepInterval in tests.
	keepEvery time.Duration
}

// Totals counts the rows of an import.
type Totals struct {
	Rows int
	// Resumed rows, which Rows includes, had been staged by an earlier run.
	Resumed int
	// Repeated is set if an earlier run had committed them, so that this one changed nothing.
	Repeated bool
}

// UnfinishedError is a failure after which a resumed run has something to take up.
type UnfinishedError struct {
	Cause error
	// InDoubt is set if the import may have been committed, whole. Otherwise none of it has been.
	InDoubt bool
	Restore bool
	// NeedsSameFiles is set if a resumed run would take neither mended files nor a pipe.
	NeedsSameFiles bool
	// Bequeathed is set if a run that is not resumed would use the staged parts.
	Bequeathed bool
}

func (e *UnfinishedError) Error() string {
	advice := "Nothing was imported. Run again with --resume within a day, to send only what is not yet staged"
	switch {
	case e.Restore:
		advice = "Until a restore has finished, the cluster refuses every other call. Run again with --resume"
	case e.InDoubt:
		advice = "The import may have been committed. Run again with --resume, which commits it only if it was not"
	case e.Bequeathed:
		advice = "Nothing was imported. Run the command again within a day, as a new run: it sends only what is not yet staged"
	case e.NeedsSameFiles:
		advice = "Nothing was imported. Run again, and add --resume only if the input is the same files, unchanged. A run that has an --id can be resumed with any"
	}
	return e.Cause.Error() + "\n" + advice
}

func (e *UnfinishedError) Unwrap() error { return e.Cause }

const (
	// keepInterval is how often a run renews its parts, which would otherwise expire after a day.
	keepInterval = time.Hour
	// maxPasses bounds how often the files are read again for parts that the cluster has lost.
	maxPasses = 4
)

// run is one import.
type run struct {
	*Importer
	files  []File
	schema *schema.Schema
	// began is the token at which the schema was read. A restore has none.
	began   string
	cluster []byte
	ledger  *ledger
	// committed is what the cluster has recorded the run's load as, if this machine knows that.
	committed loading.ID
	// input is as in its ledger.
	input string
	// backup is set if the run is a restore.
	backup token.Lineage
	// backupParts is the number of parts of a divided backup.
	backupParts int
	// inheritedLoads are the names of the backup's imports.
	inheritedLoads []loading.ID
	// replay is set if it restores a continuous backup.
	replay *replay
	// outOfRoom is set once the cluster has had no room for a part.
	outOfRoom atomic.Bool
}

// Import imports the files at one revision, or not at all.
func (im *Importer) Import(ctx context.Context, files ...File) (Totals, error) {
	if im.isShared() && im.ID == "" {
		return Totals{}, errors.New("--part needs --id, with the same name on every machine")
	}
	r := &run{Importer: im, files: files}
	cluster, err := r.readSchema(ctx)
	if err != nil {
		return Totals{}, err
	}
	return r.finish(ctx, cluster)
}

// finish takes a run that knows its schema as far as it can. Cluster is any name that only this cluster has.
func (r *run) finish(ctx context.Context, cluster []byte) (Totals, error) {
	r.cluster = cluster
	if err := r.openLedger(ctx); err != nil {
		return Totals{}, err
	}
	keeping, stop := context.WithCancel(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() {
		for first := true; first || pause.For(keeping, cmp.Or(r.keepEvery, keepInterval)); first = false {
			r.keep(keeping, loading.Keep{Parts: r.ledger.parts()})
		}
	})
	totals, err := r.load(ctx)
	stop()
	keeper.Wait()
	if r.outOfRoom.Load() || errors.Is(err, loading.ErrOtherRows) { // Its parts would keep the room from smaller imports for a day.
		parts := r.ledger.parts()
		r.keep(ctx, loading.Keep{Abandoned: parts})
		err = errors.Join(err, r.ledger.noteLost(parts))
	}
	if err == nil {
		err = r.report(totals)
	}
	if err == nil {
		r.noteFinished()
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("the import was stopped: %w", context.Cause(ctx))
	}
	switch {
	case err == nil || errors.Is(err, errIDUsed):
		return totals, errors.Join(err, r.ledger.remove())
	case errors.Is(err, errCannotResume):
	case r.backup != "" || r.ledger.inDoubt || len(r.ledger.parts()) > 0:
		err = r.unfinished(ctx, err)
	}
	return Totals{}, errors.Join(err, r.ledger.close()) // Even with no parts, it shows that the run has not committed.
}

func (im *Importer) report(totals Totals) error {
	if im.Report == nil {
		return nil
	}
	return im.Report(totals)
}

// load stages and commits the files, until the cluster holds all their parts.
func (r *run) load(ctx context.Context) (totals Totals, _ error) {
	for passes := 1; ; passes++ {
		p, err := r.stageFiles(ctx)
		if err != nil {
			return Totals{}, err
		}
		if passes == 1 {
			totals = p.totals
		}
		outcome, err := r.commit(ctx, p, passes == 1 && r.rewind())
		lost := outcome.Lost
		if totals.Repeated = outcome.Repeated; err != nil || len(lost) == 0 {
			return totals, err
		}
		if r.keep(ctx, loading.Keep{Abandoned: lost}); passes == maxPasses || !r.rewind() {
			return Totals{}, fmt.Errorf("%d parts have expired, or too many of the nodes that staged them have failed", len(lost))
		}
	}
}

// keep may fail at no cost but time or space: a commit finds the parts that have expired, and the rest expire.
func (r *run) keep(ctx context.Context, request loading.Keep) {
	if len(request.Parts)+len(request.Abandoned) > 0 {
		_ = retry(ctx, r.Nodes, 0, func(node grpc.ClientConnInterface) error { return loading.Client{Conn: node}.Keep(ctx, request) })
	}
}

// rewind reports whether the files can be read again.
func (r *run) rewind() bool {
	return !slices.ContainsFunc(r.files, func(f File) bool {
		if f.Name == StandardInput { // Its start need not be the file's.
			return true
		}
		_, err := seek(f.Reader, io.SeekStart)
		return err != nil
	})
}

// readSchema finds the cluster's schema, and returns the cluster's name.
func (r *run) readSchema(ctx context.Context) (cluster []byte, err error) {
	var reply *v1.ReadSchemaResponse
	var header metadata.MD
	err = anyReady(r.Nodes, func(node grpc.ClientConnInterface) (err error) {
		reply, err = v1.NewSchemaServiceClient(node).ReadSchema(ctx, &v1.ReadSchemaRequest{}, grpc.Header(&header))
		return err
	})
	if status.Code(err) == codes.NotFound {
		return nil, errors.New("the cluster has no schema yet; write one first, with zed schema write")
	} else if err != nil {
		return nil, plain(err)
	}
	if r.schema, err = schema.Load(reply.GetSchemaText()); err != nil {
		return nil, fmt.Errorf("the cluster's schema: %w", err)
	}
	r.began = reply.GetReadAt().GetToken()
	if name := header.Get(loading.ClusterHeader); len(name) > 0 {
		return hex.DecodeString(name[0])
	}
	return token.Issuer(r.began) // A node that names none has no epochs.
}

// openLedger takes up the ledger of an earlier run, or replaces it and abandons the parts that it has not bequeathed.
func (r *run) openLedger(ctx context.Context) error {
	path, err := r.ledgerPath(r.cluster)
	if err != nil {
		return err
	}
	if !r.isNamed() {
		if r.input, err = checksumOf(r.files); err != nil {
			return err
		}
	}
	needed := r.Resume && !r.isNamed()
	if r.ledger, err = openLedger(path, needed); err != nil {
		return err
	}
	var abandoned []loading.ID
	if needed {
		err = r.ledger.takeUp()
	} else if !r.Resume {
		abandoned, err = r.ledger.restart(r.began, r.input)
	}
	if err != nil {
		return errors.Join(err, r.ledger.close())
	}
	r.keep(ctx, loading.Keep{Abandoned: abandoned})
	return nil
}

// ledgerPath depends on the cluster, and on the run's ID or else its files' names.
func (r *run) ledgerPath(cluster []byte) (string, error) {
	var key []byte
	for _, file := range r.files {
		path, err := filepath.Abs(file.Name)
		if err != nil {
			return "", err
		}
		if bucket.IsURL(file.Name) {
			path = file.Name
		}
		key = append(append(key, path...), 0)
	}
	if r.ID != "" {
		key = []byte(r.ID)
	}
	if r.isShared() { // Several parts may run on one machine.
		key = append(append(key, 0), r.Member.String()...)
	}
	return filepath.Join(r.LedgerDir, fmt.Sprintf("%s%.16x", ledgerPrefix, sha256.Sum256(slices.Concat(cluster, key)))), nil
}

// anyReady makes a command's first call. It tries each node once, so that a wrong endpoint is reported at once.
func anyReady(nodes []grpc.ClientConnInterface, call func(grpc.ClientConnInterface) error) (err error) {
	for _, node := range nodes {
		if err = call(node); !isPassing(err) {
			return err
		}
	}
	return fmt.Errorf("no node is ready (see --endpoint and --tls-ca): %w", plain(err))
}

// plain strips gRPC's wrapping from the text of a server's error.
func plain(err error) error {
	if s, ok := status.FromError(err); ok && err != nil {
		return errors.New(s.Message())
	}
	return err
}
