package trail

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
)

// FollowMethod keeps a continuous backup current. It takes a Follow, and streams encoded Chunks until it has caught up,
// or has worked for a few seconds.
const FollowMethod = "/" + Service + "/Follow"

// Follow asks for the changes after a token, and tells the node that a backup holds all until then.
type Follow struct {
	After string `json:"after"`
	// Time is that of the token's revision.
	Time time.Time `json:"time"`
}

// KeysMethod gives a backup the idempotency keys of its snapshot. It takes a Keys, and streams encoded Chunks of Ticks
// without tokens. Each has a Key and its Time, a Load, or as its Author a client that the keys may belong to.
const KeysMethod = "/" + Service + "/Keys"

// KeyLife is how long a cluster remembers an idempotency key: a day, on a clock that may run 6% fast.
const KeyLife = 24 * time.Hour * 106 / 100

// Keys asks for the idempotency keys of the requests through a token.
type Keys struct {
	Through string `json:"through"`
	// OnlyLoads asks for the names of imports alone, which needs no format.
	OnlyLoads bool `json:"only_loads,omitempty"`
}

// Chunk is a stretch of the log, as backups store it. So the numbers of its fields, and of a Change's, may never be reused.
type Chunk struct {
	// After is the token of the last whole change before this chunk.
	After string `cbor:"1,keyasint"`
	// Changes is not empty. A change that has several parts shares no chunk with another.
	Changes []Change `cbor:"2,keyasint"`
}

// Change is a record of the log without the cluster's secrets, or a part of one.
//
// Records that change nothing are left out, but for the last of each read of the log, and those with which a doubt of
// the time begins or ends. Each is a Tick.
type Change struct {
	Token string      `cbor:"1,keyasint"`
	Time  tuple.Time  `cbor:"2,keyasint"`
	Kind  change.Kind `cbor:"3,keyasint"`
	// More says that another part follows.
	More     bool   `cbor:"4,keyasint,omitempty"`
	Author   string `cbor:"5,keyasint,omitempty"`
	Metadata []byte `cbor:"6,keyasint,omitempty"`
	// Filter is that of a deletion, and Updates those of a write or an import, as package tuple encodes them.
	Filter  []byte `cbor:"7,keyasint,omitempty"`
	Updates []byte `cbor:"8,keyasint,omitempty"`
	// Schema is the whole new text.
	Schema string `cbor:"9,keyasint,omitempty"`
	// Lineage is set if the token is of another term than the one before. It is what a backup of this revision would have.
	Lineage []byte `cbor:"10,keyasint,omitempty"`
	// Key is set if the request had an Idempotency-Key. Of several parts, only the last has it.
	Key *Key `cbor:"11,keyasint,omitempty"`
	// Cleared holds the filters that a write has cleared, one after another.
	Cleared []byte `cbor:"12,keyasint,omitempty"`
	// Load is the name of the load that the change commits, if any. Of several parts, only the last has it.
	Load loading.ID `cbor:"13,keyasint,omitzero"`
	// LacksLoads, among a snapshot's keys, says that its node did not know the names of all earlier loads.
	LacksLoads bool `cbor:"14,keyasint,omitempty"`
	// Latest is that of a change.Record.
	Latest tuple.Time `cbor:"15,keyasint,omitempty"`
	// Difference takes the place of Schema in the trail that a restore inherits.
	Difference *Difference `cbor:"16,keyasint,omitempty"`
}

// Key is what the log remembers of a request, to answer a repeat of it.
type Key struct {
	_      struct{} `cbor:",toarray"`
	Key    change.IdempotencyKey
	Digest [8]byte
	Result uint32
}

// Revision returns the one in the change's token.
func (c *Change) Revision() tuple.Revision { return token.RevisionOf(c.Token) }

// SizeBytes returns about what the change takes once it is encoded.
func (c *Change) SizeBytes() int {
	const fixedBytes = 96
	return fixedBytes + len(c.Author) + len(c.Metadata) + len(c.Filter) + len(c.Cleared) + len(c.Updates) + len(c.Schema) + len(c.Lineage) + c.Difference.SizeBytes()
}

// Record returns the change as a record, without a schema's text.
func (c *Change) Record() (change.Record, error) {
	r := change.Record{Revision: c.Revision(), Time: c.Time, Latest: c.Latest, Body: change.Body{Kind: c.Kind, Author: c.Author, Metadata: c.Metadata}}
	d := tuple.NewDecoder(string(c.Filter) + string(c.Updates))
	if len(c.Filter) > 0 {
		r.Filter = new(d.Filter())
	}
	for d.Len() > 0 && d.Err() == nil {
		r.Updates = append(r.Updates, d.Update())
	}
	cleared := tuple.NewDecoder(string(c.Cleared))
	for cleared.Len() > 0 && cleared.Err() == nil {
		r.Cleared = append(r.Cleared, cleared.Filter())
	}
	return r, cmp.Or(d.Finish(), cleared.Finish())
}

// ChunksOfLoads returns Ticks that bear the names of some loads.
func ChunksOfLoads(loads []loading.ID) iter.Seq[*Chunk] {
	const chunkLoads = 2048
	return func(yield func(*Chunk) bool) {
		for some := range slices.Chunk(loads, chunkLoads) {
			chunk := new(Chunk)
			for _, load := range some {
				chunk.Changes = append(chunk.Changes, Change{Kind: change.Tick, Load: load})
			}
			if !yield(chunk) {
				return
			}
		}
	}
}

// Last returns the chunk's last change.
func (c *Chunk) Last() *Change { return &c.Changes[len(c.Changes)-1] }

// Encode returns the chunk in CBOR.
func (c *Chunk) Encode() []byte {
	encoded, _ := cbor.Marshal(c) // Every field has an encoding.
	return encoded
}

// decoding takes a key's name as it is, though it may not be UTF-8.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// DecodeChunk reads what Encode wrote.
func DecodeChunk(encoded []byte) (*Chunk, error) {
	c := new(Chunk)
	if err := decoding.Unmarshal(encoded, c); err != nil || len(c.Changes) == 0 {
		return nil, fmt.Errorf("decode a chunk of changes: %w", cmp.Or(err, tuple.ErrCorrupt))
	}
	return c, nil
}
