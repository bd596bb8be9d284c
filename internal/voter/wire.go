package voter

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"quillhouse.example/pemba/internal/tuple"
	"quillhouse.example/pemba/internal/voter/recovery"
)

// raftService names the streams between voters. Its version is that of everything in this file.
const raftService = "raft/1"

// hello opens a stream. The sender waits for an empty frame in reply before it sends envelopes, so all of
// them were sent after the receiver heard the hello.
type hello struct {
	From        Member
	To          string
	Incarnation uint64
	// Cluster is the sender's cluster's name, or zero if it does not know one yet.
	Cluster [8]byte
}

// envelope is one frame from a voter to another.
type envelope struct {
	// Runs holds the incarnation of each voter that the sender knew of when it released these messages.
	Runs     []incarnation `cbor:"1,keyasint,omitempty"`
	Raft     [][]byte      `cbor:"2,keyasint,omitempty"`
	Requests []request     `cbor:"3,keyasint,omitempty"`
	Ping     *ping         `cbor:"4,keyasint,omitempty"`
	Report   *report       `cbor:"5,keyasint,omitempty"`

	bytes int
}

// incarnation is one run of a voter.
type incarnation struct {
	_          struct{} `cbor:",toarray"`
	Voter, Run uint64
}

// ping asks for a report.
type ping struct {
	Incarnation uint64
	Uptime      time.Duration
}

// report answers a ping.
type report struct {
	Ping ping
	recovery.Report
	// Saw is how far the asker's log reached when it was last seen to be sound.
	Saw    recovery.Position
	Roster roster
	Clock  tuple.Time
	Cost   time.Duration
}

func encode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(err) // Every type in this package can be encoded.
	}
	return data
}

func decode(data []byte, into any) error { return cbor.Unmarshal(data, into) }
