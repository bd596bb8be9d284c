// Package feed joins nodes to the log. A Server runs beside each voter, and a Client in each node.
//
// Records are pushed: a voter encodes each batch once, and it flows down a tree of nodes in the
// region (see subscriptions). Proposals pass the node's door, and go to a voter in batches, on streams of their own
// (see door and lane). Everything else is a call straight to a voter: catching up from afar, and the
// probes that prove a node fresh (see proofs).
//
// Invariant: a follower sees the committed records in order, with no gap and no repeat, whichever
// voters and relays they came through. Every choice of upstream is therefore only about speed.
package feed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
)

// The names under which the feed appears in the mesh.
const (
	recordsService   = "feed.records"
	proposalsService = "feed.proposals"
	pingMethod       = "feed.ping"
	probeMethod      = "feed.probe"
	proposeMethod    = "feed.propose"
	readMethod       = "feed.read"
	archiveMethod    = "feed.archive"
	sinceMethod      = "feed.since"
	keysMethod       = "feed.keys"
	checkpointMethod = "feed.checkpoint"
	trimMethod       = "feed.trim"
	shunnedMethod    = "feed.shunned"
	membersMethod    = "feed.members"
)

// batchBytes is about the most that is read from the log, sent or delivered at once.
const batchBytes = 1 << 20

// clusterName is the voters' Lineage, or zero while it is unknown.
type clusterName = [8]byte

// request is what every call to a voter carries. Each method uses the fields that it needs.
type request struct {
	_       struct{} `cbor:",toarray"`
	Cluster clusterName
	// Revision is where to read after, what to trim through or, in a standing probe, the node's progress.
	// With a proposal it is where the last term that the node knows of began.
	Revision tuple.Revision
	// Number is the revision of the placement under which a trim was decided or, in a standing probe, the node's limit on writes.
	// With a proposal it is the newest format that the node reads, and in a read about the most bytes wanted.
	Number uint64
	// Patient lets a probe wait for others to share its trip to a quorum.
	Patient bool
	// Proposal is encoded. In a search of the archive it is a time, and in a probe or a call for a checkpoint it is a mark.
	Proposal []byte
}

// readRequest is a request for records.
type readRequest request

// ExpectsBulk implements mesh.BulkyReply.
func (readRequest) ExpectsBulk() {}

// probeRequest is a request for the commit index, which waits behind no proposal.
type probeRequest request

// IsUrgent implements mesh.Urgent.
func (probeRequest) IsUrgent() {}

// reply is what every call to a voter returns. Each method uses the fields that it needs.
type reply struct {
	_       struct{} `cbor:",toarray"`
	Cluster clusterName
	// Revision is a commit index, or a proposal's place in the log.
	Revision tuple.Revision
	// Encoded holds records or numbers: a receipt's result, or the delay that large records excuse, a voter.Timing and a SeatedAt.
	Encoded []byte
	// Voters lists the answering voter, and then the others, nearest first.
	Voters []address
	// Checkpoint has only some Terms in the reply to a proposal.
	Checkpoint *change.Checkpoint
}

// encodeNumbers leaves out the zeros at the end.
func encodeNumbers(numbers ...uint64) (encoded []byte) {
	for _, n := range numbers {
		encoded = binary.AppendUvarint(encoded, n)
	}
	return bytes.TrimRight(encoded, "\x00")
}

func (r reply) number() uint64 {
	n, _ := binary.Uvarint(r.Encoded) // Of nothing it is zero.
	return n
}

// numbers returns those in the reply to a standing probe.
func (r reply) numbers() (numbers [5]uint64) {
	encoded := bytes.NewReader(r.Encoded)
	for i := range numbers {
		numbers[i], _ = binary.ReadUvarint(encoded) // One that is left out is zero.
	}
	return numbers
}

func (r reply) timing() voter.Timing {
	numbers := r.numbers()
	return voter.Timing{Lag: time.Duration(numbers[1]), Now: tuple.Time(numbers[2]), Offset: voter.Offset(numbers[3])}
}

func (r reply) seatedAt() uint64 { return r.numbers()[4] }

// address says where a voter is.
type address struct {
	_      struct{} `cbor:",toarray"`
	Region string
	Addr   string
}

// definite reports whether a call failed in a way that trying again, or elsewhere, would not change.
func definite(err error) bool {
	if _, refused := errors.AsType[change.Refusal](change.Restore(err)); refused {
		return true
	}
	code := fault.From(err).Code
	return code != codes.Unavailable && code != codes.DeadlineExceeded && code != codes.Canceled
}
