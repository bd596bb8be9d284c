package voter

import (
	"bytes"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/log/voter/lapse"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// raftService names the streams between voters. Its version is that of everything in this file.
const raftService = "raft/1"

// envelope is one frame from a voter to another.
type envelope struct {
	// Runs holds the incarnation of each voter that the sender knew of when it released these messages.
	Runs     []incarnation `cbor:"1,keyasint,omitempty"`
	Raft     [][]byte      `cbor:"2,keyasint,omitempty"`
	Requests []request     `cbor:"3,keyasint,omitempty"`
	Ping     *ping         `cbor:"4,keyasint,omitempty"`
	Report   *report       `cbor:"5,keyasint,omitempty"`
	// Identity is sent only if it has changed since the stream's last envelope.
	Identity *life.Identity `cbor:"6,keyasint,omitempty"`
	// Padding only takes time to carry. See sendTrial.
	Padding []byte `cbor:"7,keyasint,omitempty"`
	// Proposals holds more Requests, each after its length. They are much cheaper to decode.
	Proposals []byte `cbor:"8,keyasint,omitempty"`

	// messages is Raft, decoded. The link's goroutines convert, since a large entry would hold up the core.
	messages []*raftpb.Message
	bytes    int
}

// hello opens a stream. An earlier release sends no BootClock.
type hello struct {
	life.Hello
	BootClock uint64 `cbor:",omitempty"`
}

// welcome takes the place of the empty frame that accepts a hello, if that had a BootClock.
type welcome struct {
	// Welcome tells it from a refusal.
	Welcome bool
	// ExpectedAge is what that clock must have reached.
	ExpectedAge time.Duration
}

type incarnation = life.Incarnation

// ping asks for a report.
type ping struct {
	Incarnation uint64
	Uptime      time.Duration
	// Applied is the asker's last record.
	Applied token.Stamp
}

// report answers a ping.
type report struct {
	Ping ping
	life.Testimony
	Clock tuple.Time
	Cost  time.Duration
	// BootClock lets the asker tell it later that it has lost time.
	BootClock lapse.Reading `cbor:",omitzero"`
	// SettledTime is the log's time by its monotonic clock, or zero if it is not sure of that. See clock.go.
	SettledTime tuple.Time `cbor:",omitempty"`
	// RememberedTime is the log's time by its anchor, until it has vouched for one in this run. See anchor.go.
	RememberedTime tuple.Time `cbor:",omitempty"`
	// TimeSlack is how far the true time may be ahead of that.
	TimeSlack tuple.Time `cbor:",omitempty"`
	// TimeContested is set if another voter has kept a different time. See reckoning.go.
	TimeContested bool `cbor:",omitempty"`
	// ClockStopped is set while its Clock may lack the time of a pause. See paused.go.
	ClockStopped bool `cbor:",omitempty"`
	// SyncTime is how long its disk is likely to take. See stall.go.
	SyncTime time.Duration
	// ShortHanded is set while it reaches no majority whose disks answer.
	ShortHanded bool `cbor:",omitempty"`
	// SyncsQuickly is set while its own disk is far from slow, and so are those of a majority that it reaches.
	SyncsQuickly bool `cbor:",omitempty"`
	// Listening is set while its cold start gives others the time to call.
	Listening bool `cbor:",omitempty"`
	// Hears holds the other voters that are up, as it sees them.
	Hears []uint64 `cbor:",omitempty"`
	// Pace and Objection are those of its fitness.Judge.
	Pace      time.Duration
	Objection uint64 `cbor:",omitempty"`
	// OnwardTrip and Reach say how far nodes are from the voter. See reach.go.
	OnwardTrip, Reach time.Duration
	// Haste is the log's. Only the leader's counts.
	Haste Haste `cbor:",omitempty"`
	// Followed is the revision that the voter and its nodes have all applied. See backlog.go.
	Followed tuple.Revision
	// Limits stand for those of its nodes. See limit.go.
	Limits []int
	// SendingLarge is set while a large record is on its way to the nodes. Only the leader's counts.
	SendingLarge bool `cbor:"Hauling"`
	// LacksKeys is set until it has copied the idempotency keys that it never applied, and while it is too cold to know.
	LacksKeys bool
	// LacksTrail is set until it has copied what it can of the audit trail. See trail.go.
	LacksTrail bool
	// Least is the lowest need that its disk has room for. See room.go.
	Least change.Need
	// RoomBytes is how far that disk is above the floor of additions.
	RoomBytes int64 `cbor:",omitempty"`
}

// envelopeEncoder reuses its memory, so each frame lasts until the next.
type envelopeEncoder struct {
	messages []byte
	frame    bytes.Buffer
}

func (into *envelopeEncoder) encode(e *envelope) (_ []byte, err error) {
	into.messages = into.messages[:0]
	for _, m := range e.messages {
		start := len(into.messages)
		if into.messages, err = (proto.MarshalOptions{}).MarshalAppend(into.messages, m); err != nil {
			return nil, err
		}
		e.Raft = append(e.Raft, into.messages[start:])
	}
	into.frame.Reset()
	err = cbor.MarshalToBuffer(e, &into.frame)
	return into.frame.Bytes(), err
}

func decodeEnvelope(frame []byte) (*envelope, error) {
	e := new(envelope)
	if err := decode(frame, e); err != nil {
		return nil, err
	}
	for _, data := range e.Raft {
		m := new(raftpb.Message)
		if err := proto.Unmarshal(data, m); err != nil {
			return nil, err
		}
		e.messages = append(e.messages, m)
	}
	e.Requests = slices.Grow(e.Requests, len(e.Proposals)/updateBytes)
	for len(e.Proposals) > 0 {
		proposal, size := protowire.ConsumeBytes(e.Proposals)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		e.Requests, e.Proposals = append(e.Requests, request{Proposal: proposal}), e.Proposals[size:]
	}
	d := decoders.Get().(*change.ProposalDecoder)
	defer decoders.Put(d)
	for i := range e.Requests {
		if e.Requests[i].Trim != nil {
			continue
		}
		if _, err := e.Requests[i].weigh(d, true); err != nil {
			return nil, err
		}
	}
	return e, nil
}

func encode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // Every type in this package can be encoded.
	}
	return data
}

func decode(data []byte, into any) error { return cbor.Unmarshal(data, into) }
