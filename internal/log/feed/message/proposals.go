package message

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
)

// On a proposals stream a node's frame is a proposer and then proposals, each after its timeout in milliseconds and its
// length. A voter's frame is answers. A voter answers every proposal or else ends the stream, so a node never has to
// guess that one was lost.

// Proposer is what a node says of itself with its proposals.
type Proposer struct {
	Cluster ClusterName
	// Reads is the newest format that it reads.
	Reads format.Level
	// TermFrom is where the last term that it knows of began.
	TermFrom tuple.Revision
}

const proposerBytes = len(ClusterName{}) + 1 + 8

const (
	// MaxHold keeps one very distant region from slowing every write much.
	MaxHold = 150 * time.Millisecond
	// MaxBacklog bounds what a burst adds to the hold.
	MaxBacklog = 500 * time.Millisecond
)

// Answers are outcomes, and what the node needs to acknowledge the commits among them.
type Answers struct {
	Cluster ClusterName
	// Terms are those that the node lacked.
	Terms token.Terms
	// Hold is how long it should wait first.
	Hold     time.Duration
	Outcomes []voter.Outcome
}

// Newest returns the highest revision among the receipts.
func (a *Answers) Newest() (newest tuple.Revision) {
	for i := range a.Outcomes {
		newest = max(newest, a.Outcomes[i].Revision)
	}
	return newest
}

// An outcome is its number and one byte: committed with a receipt, conflicted with a revision, failed with a fault,
// or else a change.Refusal.
const (
	committed  = 0
	conflicted = math.MaxUint8 - 1
	failed     = math.MaxUint8
)

var errMalformed = errors.New("a malformed frame of proposals or answers")

// AppendProposer begins a node's frame.
func AppendProposer(frame []byte, from Proposer) []byte {
	frame = append(append(frame, from.Cluster[:]...), byte(from.Reads))
	return binary.BigEndian.AppendUint64(frame, uint64(from.TermFrom))
}

// AppendProposal adds to a node's frame an encoded proposal, which is wanted for so much longer.
func AppendProposal(frame, encoded []byte, timeout time.Duration) []byte {
	return tuple.AppendString(binary.AppendUvarint(frame, uint64(max(timeout.Milliseconds(), 0)+1)), encoded)
}

// ParseProposals appends parts of the frame to a slice.
func ParseProposals(frame []byte, proposals []voter.Submission) (Proposer, []voter.Submission, error) {
	if len(frame) < proposerBytes {
		return Proposer{}, nil, errMalformed
	}
	const readsAt = len(ClusterName{})
	from := Proposer{ClusterName(frame), format.Level(frame[readsAt]), tuple.Revision(binary.BigEndian.Uint64(frame[readsAt+1:]))}
	for rest := frame[proposerBytes:]; len(rest) > 0; {
		millis, n := binary.Uvarint(rest)
		rest = rest[max(n, 0):]
		size, m := binary.Uvarint(rest)
		if millis == 0 || millis > math.MaxInt32 || m <= 0 || size > uint64(len(rest)-m) {
			return Proposer{}, nil, errMalformed
		}
		proposals = append(proposals, voter.Submission{Encoded: rest[m:][:size], Timeout: time.Duration(millis) * time.Millisecond})
		rest = rest[m:][size:]
	}
	return from, proposals, nil
}

// AppendAnswers encodes a voter's frame.
func AppendAnswers(frame []byte, a Answers) []byte {
	frame = binary.AppendUvarint(append(frame, a.Cluster[:]...), uint64(a.Hold))
	frame = token.AppendTerms(frame, a.Terms)
	for _, o := range a.Outcomes {
		frame = binary.AppendUvarint(frame, o.Number)
		if o.Err == nil {
			frame = binary.AppendUvarint(binary.AppendUvarint(append(frame, committed), uint64(o.Revision)), uint64(o.Result))
		} else {
			frame = appendError(frame, o.Err)
		}
	}
	return frame
}

func appendError(frame []byte, err error) []byte {
	if conflict, ok := errors.AsType[change.ConflictError](err); ok {
		return binary.AppendUvarint(append(frame, conflicted), uint64(conflict.Revision))
	}
	if refusal, ok := errors.AsType[change.Refusal](err); ok {
		return append(frame, byte(refusal))
	}
	f := fault.From(err)
	return tuple.AppendString(append(frame, failed, byte(f.Code)), f.Message)
}

// ParseAnswers decodes a voter's frame. It appends the outcomes to a slice.
func ParseAnswers(frame []byte, outcomes []voter.Outcome) (a Answers, _ error) {
	d := tuple.NewDecoder(string(frame))
	copy(a.Cluster[:], d.Fixed(uint64(len(a.Cluster))))
	a.Hold = time.Duration(min(d.Uvarint(), uint64(MaxHold+MaxBacklog)))
	a.Terms = token.ReadTerms(&d)
	for d.Len() > 0 && d.Err() == nil {
		o := voter.Outcome{Number: d.Uvarint()}
		switch kind := d.Byte(); kind {
		case committed:
			o.Receipt = change.Receipt{Revision: tuple.Revision(d.Uvarint()), Result: uint32(d.Uvarint())}
		case conflicted:
			o.Err = change.ConflictError{Revision: tuple.Revision(d.Uvarint())}
		case failed:
			o.Err = &fault.Error{Code: codes.Code(d.Byte()), Message: d.Text()}
		default:
			o.Err = change.Refusal(kind)
		}
		outcomes = append(outcomes, o)
	}
	if d.Err() != nil {
		return a, errMalformed
	}
	a.Outcomes = outcomes
	return a, nil
}
