package change

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	// KeyWindow is how long after a request was first sent a repeat of it is recognised by a log of any format.
	// The voters' disks make that a day.
	KeyWindow = 5 * time.Minute
	// KeyGrace is how long a node may go on choosing snapshots for a request with a key, unless it asks the log again.
	// The log remembers a key for longer than the two together.
	KeyGrace = 40 * time.Second
)

// Idempotency names a client's request, whichever nodes it is sent to and however often they prepare it.
// The log commits at most one proposal for each key, and gives the others its receipt.
type Idempotency struct {
	Key IdempotencyKey
	// Digest is a hash of the request.
	Digest [8]byte
	// OldKey, if set, is what Key was below format.Level2, where a key's quotes counted as part of it.
	// The log looks for it too, in case the first try came before the format was raised.
	OldKey IdempotencyKey
}

// Unwritten begins the message of a failure after which no copy of a proposal can be committed, but whose key was not looked up.
func (i Idempotency) Unwritten() string {
	if i.Keyed() {
		return "this try was not saved, though another with its Idempotency-Key may be"
	}
	return "nothing was written"
}

// IdempotencyKey is a hash of a client's name and the key that it chose. Zero is none.
type IdempotencyKey [12]byte

// Keyed reports whether the request has a key.
func (i Idempotency) Keyed() bool { return i.Key != IdempotencyKey{} }

// Receipt is the log's answer to a proposal that it has committed, or to a repeat of it.
type Receipt struct {
	Revision tuple.Revision
	// Result is that of the proposal that was committed, if it had a key.
	Result uint32
}

// KeptKey is what the log remembers of a request, without its revision, which means nothing to another cluster.
type KeptKey struct {
	Key    IdempotencyKey
	Digest [8]byte
	Result uint32
	Age    time.Duration
}

// Waiter awaits a proposal's outcome without a goroutine. Its methods may be called from any, and must not block.
type Waiter interface {
	// Abandoned reports whether nobody wants the outcome any longer. The proposal is then not sent, or not again.
	Abandoned() bool
	// Permitted is its Author's. No further copy is sent once that fails.
	Permitted() error
	// Settle is called once, and nothing is called after it.
	Settle(Receipt, error)
}

// Prefetcher is a Waiter whose memory can be loaded together with that of others. Each has waited for a trip between
// regions, and so has left the processor's cache.
type Prefetcher interface {
	// AppendOwn adds addresses to a prefetch.Burst without reading any memory, and AppendReached those that its own memory holds.
	AppendOwn(burst []uintptr) []uintptr
	AppendReached(burst []uintptr) []uintptr
}

// Inquiry returns a proposal that commits nothing. It gets the receipt of its key, or else a rejection.
// Given a Ticket, it also ends that ticket's reservation.
func Inquiry(about Idempotency, readAt tuple.Revision) Proposal {
	return Proposal{ReadAt: readAt, Idempotency: about, Body: Body{Kind: Tick}}
}

// IsInquiry reports whether the proposal is one that Inquiry or Renewal returns.
func (p *Proposal) IsInquiry() bool {
	return p.Kind == Tick && (p.Keyed() || p.Ticket != 0 || p.IsRenewal())
}
