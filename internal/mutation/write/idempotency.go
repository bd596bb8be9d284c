package write

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"sync"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// IdempotencyKey makes a request safe to repeat for a day. The zero value is none.
type IdempotencyKey struct {
	// Client names whoever chose the key. The keys of different clients never meet.
	Client string
	Key    string
	// Quoted is the key as it was sent, if that was in quotes.
	Quoted string
	// Former has the names that the client may have had before a recent restore.
	Former []string
	// RestoredAt is needed with Former. It is the revision that ended the restore.
	RestoredAt tuple.Revision
	// hasCursor is set if the request has one, so that its first try may have had another digest.
	hasCursor bool
}

func (k IdempotencyKey) hash(key string) change.IdempotencyKey {
	d := idleDigests.Get().(*digest) // With a compiler's profile, sha256.Sum256 allocates.
	defer idleDigests.Put(d)
	d.pending = tuple.AppendString(tuple.AppendString(d.pending, k.Client), key)
	return change.IdempotencyKey(d.finish())
}

// round leaves out the client, whose name may change.
func (k IdempotencyKey) round() string {
	if k.Key == "" {
		return ""
	}
	sum := IdempotencyKey{}.hash(k.Key)
	return string(sum[:8])
}

// of names a request, which describe writes out. The log stores the hashes, so their inputs may never change.
func (k IdempotencyKey) of(describe func(*digest)) (named change.Idempotency) {
	if k.Key == "" {
		return named
	}
	if named.Key = k.hash(k.Key); k.Quoted != "" {
		named.OldKey = k.hash(k.Quoted)
	}
	d := idleDigests.Get().(*digest)
	describe(d)
	copy(named.Digest[:], d.finish())
	if cap(d.pending) <= 4*digestBytes {
		idleDigests.Put(d)
	}
	return named
}

// digest hashes what a request means, so that it is the same over gRPC and HTTP, and from any client's encoder.
type digest struct {
	hash hash.Hash
	// pending holds the fields that have yet to be hashed, until they take digestBytes.
	pending []byte
}

const digestBytes = 2 << 10

var idleDigests = sync.Pool{New: func() any { return &digest{hash: sha256.New()} }}

func (d *digest) flush() {
	d.hash.Write(d.pending)
	d.pending = d.pending[:0]
}

// finish returns the sum, which lasts until the digest is used for another request.
func (d *digest) finish() []byte {
	d.flush()
	defer d.hash.Reset()
	return d.hash.Sum(d.pending)
}

func digestField[T any](d *digest, value T, appendValue func([]byte, T) []byte) {
	if d.pending = appendValue(d.pending, value); len(d.pending) >= digestBytes {
		d.flush()
	}
}

func digestList[T any](d *digest, values []T, appendValue func([]byte, T) []byte) {
	digestField(d, uint64(len(values)), binary.AppendUvarint)
	for _, value := range values {
		digestField(d, value, appendValue)
	}
}

func appendBool(b []byte, set bool) []byte {
	if set {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendPrecondition(b []byte, p Precondition) []byte {
	return appendBool(tuple.AppendFilter(b, p.Filter), p.MustMatch)
}

func (r *Request) describe(d *digest) {
	digestField(d, "write", tuple.AppendString)
	digestList(d, r.Updates, tuple.AppendUpdate)
	digestList(d, r.Creates, tuple.AppendKey)
	digestList(d, r.Preconditions, appendPrecondition)
	digestField(d, r.Metadata, tuple.AppendString)
}

func (r Deletion) describe(d *digest) {
	digestField(d, "delete", tuple.AppendString)
	digestField(d, r.Filter, tuple.AppendFilter)
	digestList(d, r.Preconditions, appendPrecondition)
	digestField(d, uint64(r.Limit), binary.AppendUvarint)
	digestField(d, r.AllowPartial, appendBool)
	digestField(d, r.Metadata, tuple.AppendString)
	if r.AfterRound != "" {
		digestField(d, r.AfterRound, tuple.AppendString)
	} else if r.After != 0 {
		digestField(d, uint64(r.After), binary.AppendUvarint)
	}
}

func (e SchemaEdit) describe(d *digest) {
	digestField(d, "schema", tuple.AppendString)
	digestField(d, e.Text, tuple.AppendString)
	if e.ReadAt != "" {
		digestField(d, e.ReadAt, tuple.AppendString)
	}
}

// OfImport names an import that is too large for a Request, by a hash of its relationships.
func (k IdempotencyKey) OfImport(sum []byte) change.Idempotency {
	return k.of(func(d *digest) {
		digestField(d, "import", tuple.AppendString)
		digestField(d, sum, tuple.AppendString)
	})
}

// refuse returns a request's refusal, unless the log has committed the request already: then what
// refuses it now may be its own effect, or any change since. It also ends the request's reservation.
func (w *Writer) refuse(ctx context.Context, a *attempt, reserved uint64, refusal error) (change.Receipt, error) {
	inquiry := change.Inquiry(a.proposal.Idempotency, a.snap.Revision)
	if inquiry.Ticket = reserved; !inquiry.IsInquiry() {
		return change.Receipt{}, refusal
	}
	receipt, err := w.propose(ctx, inquiry)
	if errors.Is(err, change.ErrConflict) || !inquiry.Keyed() {
		return change.Receipt{}, refusal
	}
	return receipt, err
}
