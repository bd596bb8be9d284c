// Package message holds what nodes and voters say to each other: the calls, and the frames of proposals and their answers.
// It does no I/O. Released programs read these messages, so their encodings must not change.
package message

import (
	"bytes"
	"encoding/binary"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The names under which the feed appears in the mesh.
const (
	RecordsService   = "feed.records"
	ProposalsService = "feed.proposals"
	PingMethod       = "feed.ping"
	ProbeMethod      = "feed.probe"
	ProposeMethod    = "feed.propose"
	ReadMethod       = "feed.read"
	ArchiveMethod    = "feed.archive"
	SinceMethod      = "feed.since"
	KeysMethod       = "feed.keys"
	KeyPageMethod    = "feed.keyPage"
	CheckpointMethod = "feed.checkpoint"
	TrimMethod       = "feed.trim"
	ShunnedMethod    = "feed.shunned"
	MembersMethod    = "feed.members"
)

// BatchBytes is about the most that is read from the log, sent or delivered at once.
const BatchBytes = 1 << 20

// CatchUpBytes is the most that one call reads. It is larger than a batch, because each read may cost a trip between regions.
const CatchUpBytes = 4 * BatchBytes

// LongestPushGap is the most that a voter leaves between two batches, when it has records to push.
const LongestPushGap = 32 * time.Millisecond

// ClusterName is the voters' Lineage, or zero while it is unknown.
type ClusterName = [8]byte

// Request is what every call to a voter carries. Each method uses the fields that it needs.
type Request struct {
	_       struct{} `cbor:",toarray"`
	Cluster ClusterName
	// Revision is where to read after, what to trim through or, in a standing probe, the node's progress.
	// With a proposal it is where the last term that the node knows of began.
	Revision tuple.Revision
	// Number is the revision of the placement under which a trim was decided or, in a standing probe, the node's limit on writes.
	// With a proposal it is the newest format that the node reads, and in a read about the most bytes wanted.
	Number uint64
	// Patient lets a probe wait for others to share its trip to a quorum.
	Patient bool
	// Proposal is encoded. In a search of the archive it is a time, for a page of keys a position, and in a probe or a call for a checkpoint it is a mark.
	Proposal []byte
}

// ReadRequest is a request for records.
type ReadRequest Request

// ExpectsBulk implements mesh.BulkyReply.
func (ReadRequest) ExpectsBulk() {}

// ProbeRequest is a request for the commit index, which waits behind no proposal.
type ProbeRequest Request

// IsUrgent implements mesh.Urgent.
func (ProbeRequest) IsUrgent() {}

// Reply is what every call to a voter returns. Each method uses the fields that it needs.
type Reply struct {
	_       struct{} `cbor:",toarray"`
	Cluster ClusterName
	// Revision is a commit index, or a proposal's place in the log.
	Revision tuple.Revision
	// Encoded holds records or numbers: a receipt's result, or the delay that large records excuse,
	// a voter.Timing, a MembershipIndex and a delay that only relays are excused.
	Encoded []byte
	// Voters lists the answering voter, and then the others, nearest first.
	Voters []Address
	// Checkpoint has only some Terms in the reply to a proposal.
	Checkpoint *change.Checkpoint
}

// EncodeNumbers leaves out the zeros at the end.
func EncodeNumbers(numbers ...uint64) (encoded []byte) {
	for _, n := range numbers {
		encoded = binary.AppendUvarint(encoded, n)
	}
	return bytes.TrimRight(encoded, "\x00")
}

// Number returns the first of the reply's numbers.
func (r Reply) Number() uint64 {
	n, _ := binary.Uvarint(r.Encoded) // Of nothing it is zero.
	return n
}

// numbers returns those in the reply to a standing probe.
func (r Reply) numbers() (numbers [7]uint64) {
	encoded := bytes.NewReader(r.Encoded)
	for i := range numbers {
		numbers[i], _ = binary.ReadUvarint(encoded) // One that is left out is zero.
	}
	numbers[disownedPlace] = 0
	return numbers
}

// ProbeNumbers returns those for the reply to a standing probe. A node may bear with the voter and
// its relays for excused, and with the relays alone for relaysExcused.
func ProbeNumbers(t voter.Timing, membershipIndex uint64, excused, relaysExcused time.Duration) []byte {
	return EncodeNumbers(uint64(excused), uint64(t.Lag), uint64(t.Now), uint64(t.Offset), membershipIndex, 0, uint64(relaysExcused))
}

// Timing returns what the reply to a probe says of the log's time.
func (r Reply) Timing() voter.Timing {
	numbers := r.numbers()
	return voter.Timing{Lag: time.Duration(numbers[1]), Now: tuple.Time(numbers[2]), Offset: voter.Offset(numbers[3])}
}

// MembershipIndex returns the voter.Status.MembershipIndex in the reply to a standing probe.
func (r Reply) MembershipIndex() uint64 { return r.numbers()[4] }

// RelayAllowance returns how late the reply to a standing probe lets a node's relay be.
func (r Reply) RelayAllowance() time.Duration {
	numbers := r.numbers()
	return time.Duration(max(numbers[0], numbers[6]))
}

// Address says where a voter is.
type Address struct {
	_      struct{} `cbor:",toarray"`
	Region string
	Addr   string
}
