package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/mutation/write"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/storage/store"
)

// tupleBytes is what a row of a small import holds beyond its text.
const tupleBytes = 256

// Import creates all the relationships that next returns before io.EOF, or none. It returns their
// number and the revision at which they appear.
func (im *Importer) Import(ctx context.Context, key write.IdempotencyKey, next func() ([]tuple.Tuple, error)) (uint64, tuple.Revision, error) {
	rows := &hashed{read: next, digest: sha256.New()}
	if key.Key != "" {
		next, im = rows.next, new(*im)
		im.unwritten = key.OfImport(nil).Unwritten()
	}
	var first []tuple.Tuple
	held := budget.Part{Grant: budget.FromContext(ctx)}
	defer held.Release()
	for size := 0; len(first) <= loading.SmallRelationships && size <= loading.SmallBytes; {
		batch, err := next()
		if errors.Is(err, io.EOF) {
			revision, err := writeSmall(ctx, im.Writer, first, write.Request{IdempotencyKey: key}, false)
			return uint64(len(first)), revision, err
		}
		if err != nil {
			return 0, 0, err
		}
		first, size = append(first, batch...), size+sizeOf(batch)
		if err := held.Resize(ctx, size+len(first)*tupleBytes); err != nil {
			return 0, 0, err
		}
	}
	held.Release()
	var revision tuple.Revision
	p := part{Importer: im, life: streamLife, listed: true}
	name := func() (change.Idempotency, error) {
		named := key.OfImport(rows.digest.Sum(nil))
		return named, im.Writer.CheckFormer(ctx, key, named)
	}
	err := p.receive(ctx, first, next, func() error {
		named, err := name()
		if err == nil {
			revision, err = p.commit(ctx, named)
		}
		return err
	})
	if err == nil || key.Key == "" || fault.From(err).Code == codes.Unavailable || !rows.readRest() {
		return uint64(p.rows), revision, err
	}
	// What refuses this try may be the effect of an earlier one, or any change since.
	named, recallErr := name()
	if recallErr == nil {
		revision, recallErr = im.recall(ctx, named)
	}
	if recallErr != nil || revision != 0 {
		return uint64(rows.count), revision, recallErr
	}
	return 0, 0, err
}

// commit stages a stream's rows, and commits them as a load of one part. It stages them again if they are lost.
func (p *part) commit(ctx context.Context, named change.Idempotency) (tuple.Revision, error) {
	revision, err := p.recall(ctx, named)
	if err != nil || revision != 0 {
		return revision, err
	}
	slices.Sort(p.fingerprints)
	c := committer{Importer: p.Importer, life: p.life, creates: p.fingerprints, named: named, failures: map[string]int{}}
	err = p.persist(ctx, func() error {
		if err := p.restage(ctx); err != nil {
			return err
		}
		c.load.Parts = []store.ImportID{p.staging.id}
		if revision, err = c.attempt(ctx); !errors.As(err, new(*LostError)) {
			return err
		}
		p.unstage(ctx)
		return againError{err}
	})
	if c.mayHaveCommitted {
		p.staging = nil
	}
	return revision, err
}

// hashed adds the relationships of a stream to a digest, however they are divided into batches.
type hashed struct {
	read    func() ([]tuple.Tuple, error)
	digest  hash.Hash
	count   int
	encoded []byte
	// end is why the stream has no more.
	end error
}

func (h *hashed) next() (batch []tuple.Tuple, _ error) {
	batch, h.end = h.read()
	h.count += len(batch)
	for i := range batch {
		h.encoded = tuple.AppendUpdate(h.encoded[:0], tuple.Update{Tuple: batch[i]})
		h.digest.Write(h.encoded)
	}
	return batch, h.end
}

// readRest reports whether the stream is whole, and short enough to have been committed.
func (h *hashed) readRest() bool {
	for h.end == nil && h.count <= MaxRelationships {
		_, _ = h.next() // It keeps the error.
	}
	return errors.Is(h.end, io.EOF)
}

func sizeOf(batch []tuple.Tuple) (bytes int) {
	for i := range batch {
		bytes += len(batch[i].Resource.ID) + len(batch[i].Subject.ID) + len(batch[i].Context)
	}
	return bytes
}

// writeSmall adds the relationships to a request, and writes it.
func writeSmall(ctx context.Context, writer *write.Writer, tuples []tuple.Tuple, request write.Request, overwrite bool) (tuple.Revision, error) {
	seen := make(map[tuple.Key]struct{}, len(tuples))
	for i, t := range tuples {
		if seen[t.Key] = struct{}{}; len(seen) <= i {
			return 0, write.AlreadyExists(t.Key)
		}
		if request.Updates = append(request.Updates, tuple.Update{Tuple: t}); !overwrite {
			request.Creates = append(request.Creates, t.Key)
		}
	}
	return writer.Write(ctx, request)
}
