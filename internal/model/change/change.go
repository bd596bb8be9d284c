// Package change defines what the log orders: the proposals that nodes send and the records that it commits.
package change

import (
	"math"

	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Kind says which fields of a Body are set.
type Kind uint8

// The kinds of record. Their values are stored.
const (
	// Genesis is revision 1. It sets Cluster.
	Genesis Kind = iota + 1
	// Tick only advances the log's time.
	Tick
	// Write sets Updates, and perhaps Metadata.
	Write
	// Schema sets Text, the whole new schema.
	Schema
	// Placement sets Data, the whole new placement, which the log does not interpret.
	Placement
	// Import sets Data, the description of a staged bulk import that this record commits.
	Import
)

// Body is the effect of one record.
type Body struct {
	Kind     Kind
	Cluster  *ident.Cluster
	Updates  []tuple.Update
	Metadata []byte
	Text     string
	Data     []byte
	// Author names the client key that made the change. It is empty below format.Level2, and in the cluster's own records.
	Author string
	// Filter is that of the deletion which a Write is, if the record has an Author.
	Filter *tuple.Filter
	// RoundLimit is the most that the deletion could remove, if it was allowed to leave the rest. It needs a Filter, and format.Level5.
	RoundLimit uint32
	// Cleared holds the filters of a Write that leaves them no matches but those that it sets. It needs an Author,
	// no Filter, and format.Level4.
	Cleared []tuple.Filter
}

// Filters returns all that the record has deleted by. It is a decision about whatever those match, found or not.
func (b *Body) Filters() []tuple.Filter {
	if b.Filter != nil {
		return []tuple.Filter{*b.Filter}
	}
	return b.Cleared
}

// Record is a committed change. Revisions are dense, and Time never decreases.
type Record struct {
	Revision tuple.Revision
	Time     tuple.Time
	// Latest is zero unless the voters' clocks were in doubt. The record may then have been made at any time from Time
	// until Latest, which may be Unbounded. Or Latest is Ahead. It needs format.Level5.
	Latest tuple.Time
	// Terms is set in the Tick that begins a leader's term, and is for token.Terms.Then. At format.Level4 it lists them all.
	Terms token.Terms
	Body
	// Packed takes the place of Updates in a record from DecodePacked. It holds them as tuple.AppendUpdate wrote them.
	Packed string
}

// RequestID makes a proposal safe to send again: the log commits each id at most once.
type RequestID [16]byte

// Proposal asks the log to commit a body unless something that it read has changed.
type Proposal struct {
	ID RequestID
	// ReadAt is the snapshot that the proposal was prepared at. The log rejects it if a later record
	// changed the schema, the format or one of the things below, or if ReadAt is older than the window over which
	// the log remembers ids. A Placement body depends on the placement instead of the schema, and an
	// Import body on both. A change of leader since ReadAt counts as a change to all the things below.
	ReadAt tuple.Revision
	// Reads conflict with any update that they match.
	Reads []tuple.Filter
	// Absent conflict only with updates that set a relationship that they match. Those of a Tick conflict
	// with nothing. They ask the leader to hold such updates back, for a moment or until the next Import or
	// Tick proposal, so that an import with the same claims can commit under steady writes.
	Absent []Absent
	// Present conflict only with updates that delete them or make them expire.
	Present []tuple.Key
	// Until, if set, is the earliest expiry among Present. No record marks an expiry, so the proposal
	// conflicts with any record of that time or later. It is Forever if only what has already expired matters.
	Until tuple.Time
	// OnlyDeadline says that Until is only when the caller gives up, and that nothing here depends on
	// an expiry. It needs format.Level7.
	OnlyDeadline bool
	// Lease, if set, is a further limit, which renewals extend. It needs format.Level7.
	Lease Lease
	// Renews is set in a Renewal, to the id of the proposal that Lease is for.
	Renews RequestID
	// Creates holds the sorted fingerprints of an import's relationships. They conflict with any update,
	// and once committed they count as updates themselves. Only the leader sees them. An import without
	// them conflicts with any other, and once committed counts as an update of every relationship.
	Creates []uint64
	// Ticket, if set, is the same in a request's later attempts. If this one conflicts, the leader holds back whatever
	// would falsify its claims, for a moment or until the next with the ticket. It needs format.Level2.
	Ticket uint64
	// Idempotency, if it has a key, makes the log remember Result for whoever repeats the request.
	Idempotency
	Result uint32
	// Expiries holds those of relationships that Result counts, and that may expire before the commit. Like Result,
	// they are sent only with a key. They need format.Level3.
	Expiries []tuple.Time
	Body
}

// Forever is an Until that is never reached.
const Forever tuple.Time = math.MaxInt64

// CommitBefore has the proposal rejected once the log has reached a time. Zero is none.
func (p *Proposal) CommitBefore(limit tuple.Time) {
	if limit != 0 && (p.Until == 0 || limit < p.Until) {
		p.Until = limit
	}
}

// DependsOnExpiry reports whether the proposal also conflicts with a log whose time is in doubt. An import's Until only
// says for how long its rows are kept, which goes by the log's time, right or wrong.
func (p *Proposal) DependsOnExpiry() bool {
	return p.Until != 0 && !p.OnlyDeadline && (p.Kind == Write || p.Kind == Schema) && len(p.Reads)+len(p.Absent)+len(p.Present) > 0
}

// ResultAt returns the Result of a proposal whose record has the given time, by which it counts nothing that has expired.
func (p *Proposal) ResultAt(now tuple.Time) uint32 {
	result := p.Result
	for _, expiry := range p.Expiries {
		if expiry <= now {
			result--
		}
	}
	return result
}

// NoImport returns a claim that every import falsifies, and no write. The log cannot tell that no import has this type.
func NoImport() Absent { return Absent{Filter: tuple.Filter{ResourceType: "no such type"}} }

// Absent claims that no relationship matches a filter.
type Absent struct {
	tuple.Filter
	// Variant, if set, narrows the claim to relationships with this kind of payload.
	Variant *Variant
}

// Variant is the part of a payload that a schema constrains.
type Variant struct {
	Caveat   string
	Expiring bool
}

// Fingerprint returns a hash of a key that is the same in every process. A collision costs only a retry.
func Fingerprint(k tuple.Key) uint64 {
	var stack [256]byte
	return siphash.Hash(0, 0, tuple.AppendKey(stack[:0], k))
}

// Checkpoint is the log's state at one revision, from which a node with no history can start to follow.
type Checkpoint struct {
	Revision          tuple.Revision
	Time              tuple.Time
	Cluster           ident.Cluster
	SchemaRevision    tuple.Revision
	SchemaText        string
	PlacementRevision tuple.Revision
	Placement         []byte
	// Terms is what the records' lists add up to.
	Terms token.Terms `cbor:",omitempty"`
}
