package feed

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// On a proposals stream each frame begins with the sender's cluster. A node's go on with proposals, each after its
// timeout in milliseconds and its length. A voter's are answers, and its first, which has no outcome, says that it is
// ready. A voter answers every proposal or else ends the stream, so a node never has to guess that one was lost.

// answers are outcomes, and how long the node should wait before it acknowledges the commits among them.
type answers struct {
	cluster clusterName
	hold    time.Duration
	// frameGap is how long it should gather proposals for one frame, when they keep coming.
	frameGap time.Duration
	outcomes []voter.Outcome
}

// An outcome is its number and one byte: committed with a receipt, failed with a fault, givenUp, or else a change.Refusal.
const (
	committed = 0
	givenUp   = math.MaxUint8 - 1
	failed    = math.MaxUint8
)

var errMalformed = errors.New("a malformed frame of proposals or answers")

func appendProposals(frame []byte, cluster clusterName, proposals []*proposal) []byte {
	frame = append(frame, cluster[:]...)
	now := time.Now()
	for _, p := range proposals {
		frame = binary.AppendUvarint(frame, uint64(max(p.expiry.Sub(now).Milliseconds(), 0)+1))
		frame = tuple.AppendString(frame, p.encoded)
	}
	return frame
}

// parseProposals appends parts of the frame to a slice.
func parseProposals(frame []byte, proposals []voter.Submission) (cluster clusterName, _ []voter.Submission, _ error) {
	if copy(cluster[:], frame) < len(cluster) {
		return cluster, nil, errMalformed
	}
	for rest := frame[len(cluster):]; len(rest) > 0; {
		millis, n := binary.Uvarint(rest)
		rest = rest[max(n, 0):]
		size, m := binary.Uvarint(rest)
		if n <= 0 || m <= 0 || size > uint64(len(rest)-m) {
			return cluster, nil, errMalformed
		}
		proposals = append(proposals, voter.Submission{Encoded: rest[m:][:size], Timeout: time.Duration(millis) * time.Millisecond})
		rest = rest[m:][size:]
	}
	return cluster, proposals, nil
}

func appendAnswers(frame []byte, a answers) []byte {
	frame = binary.AppendUvarint(append(frame, a.cluster[:]...), uint64(a.hold))
	frame = binary.AppendUvarint(frame, uint64(a.frameGap))
	for _, o := range a.outcomes {
		frame = binary.AppendUvarint(frame, o.Number)
		if o.Err == nil {
			frame = binary.AppendUvarint(binary.AppendUvarint(append(frame, committed), uint64(o.Revision)), uint64(o.Result))
		} else if errors.Is(o.Err, voter.ErrGivenUp) {
			frame = append(frame, givenUp)
		} else if refusal, ok := errors.AsType[change.Refusal](o.Err); ok {
			frame = append(frame, byte(refusal))
		} else {
			f := fault.From(o.Err)
			frame = tuple.AppendString(append(frame, failed, byte(f.Code)), f.Message)
		}
	}
	return frame
}

func parseAnswers(frame []byte, outcomes []voter.Outcome) (a answers, _ error) {
	d := tuple.NewDecoder(string(frame))
	copy(a.cluster[:], d.Fixed(uint64(len(a.cluster))))
	a.hold = time.Duration(min(d.Uvarint(), uint64(maxHold+maxBacklog)))
	a.frameGap = time.Duration(min(d.Uvarint(), uint64(queueTime)))
	for d.Len() > 0 {
		o := voter.Outcome{Number: d.Uvarint()}
		switch kind := d.Byte(); kind {
		case committed:
			o.Receipt = change.Receipt{Revision: tuple.Revision(d.Uvarint()), Result: uint32(d.Uvarint())}
		case givenUp:
			o.Err = voter.ErrGivenUp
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
	a.outcomes = outcomes
	return a, nil
}

// takeProposals serves one lane of one node, until the stream ends.
func (s *Server) takeProposals(ctx context.Context, stream *mesh.Stream) {
	defer context.AfterFunc(s.ctx, stream.Close)()
	if s.log.Status().Recovering || s.admit(clusterName{}) != nil || stream.Send(appendAnswers(nil, answers{cluster: s.log.Lineage()})) != nil {
		return
	}
	caller := s.log.NewCaller(ctx)
	var answering sync.WaitGroup
	defer answering.Wait()
	defer stream.Close()
	answering.Go(func() {
		defer stream.Close()
		s.answer(ctx, caller, stream)
	})
	var proposals []voter.Submission
	for {
		frame, err := stream.Recv()
		if err != nil {
			return
		}
		var cluster clusterName
		if cluster, proposals, err = parseProposals(frame, proposals[:0]); err != nil || s.admit(cluster) != nil {
			return
		}
		caller.Propose(proposals)
		clear(proposals)
	}
}

// answer sends a caller's outcomes, until the voter cannot serve or the stream ends.
func (s *Server) answer(ctx context.Context, caller *voter.Caller, stream *mesh.Stream) {
	var a answers
	var frame []byte
	for err := error(nil); err == nil; err = stream.Send(frame) {
		if a.outcomes, err = caller.Outcomes(a.outcomes); err != nil {
			return
		}
		var newest tuple.Revision
		for _, o := range a.outcomes {
			if o.Err != nil && !errors.Is(o.Err, voter.ErrGivenUp) && !definite(o.Err) {
				return
			}
			newest = max(newest, o.Revision)
		}
		if a.hold, err = s.hold(ctx, newest); err != nil {
			return
		}
		a.cluster, a.frameGap = s.log.Lineage(), s.log.Status().Cadence/2
		frame = appendAnswers(frame[:0], a)
	}
}
