package change

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// KeyWindow is how long after a request was first sent a repeat of it is sure to be recognised.
	KeyWindow = 5 * time.Minute
	// KeyGrace is how long a node may go on choosing snapshots for a request with a key.
	// The log remembers a key for longer than the two together.
	KeyGrace = 40 * time.Second
)

// Idempotency names a client's request, whichever nodes it is sent to and however often they prepare it.
// The log commits at most one proposal for each key, and gives the others its receipt.
type Idempotency struct {
	Key IdempotencyKey
	// Digest is a hash of the request.
	Digest [8]byte
}

// IdempotencyKey is a hash of a client's name and the key that it chose. Zero is none.
// With the log full of keys, a new one meets another once in 2^72.
type IdempotencyKey [12]byte

// Keyed reports whether the request has a key.
func (i Idempotency) Keyed() bool { return i.Key != IdempotencyKey{} }

// Receipt is the log's answer to a proposal that it has committed, or to a repeat of it.
type Receipt struct {
	Revision tuple.Revision
	// Result is that of the proposal that was committed, if it had a key.
	Result uint32
}

// Inquiry returns a proposal that commits nothing. It gets the receipt of its key, or else a rejection.
func Inquiry(about Idempotency, readAt tuple.Revision) Proposal {
	return Proposal{ReadAt: readAt, Idempotency: about, Body: Body{Kind: Tick}}
}

// IsInquiry reports whether the proposal is one that Inquiry returns.
func (p *Proposal) IsInquiry() bool { return p.Keyed() && p.Kind == Tick }
