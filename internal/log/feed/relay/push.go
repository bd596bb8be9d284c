package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"weak"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// A frame on a records stream is the sender's cluster, a batch's two revisions, and its records.
// The subscriber sends one empty batch, at its own head, and then the name of its region; the rest flow the other way.
const frameHeaderBytes = 24

// StandInFrame goes first on a subscription that covers a stall. It ends at a large record, since that is the
// likely cause of the stall, and would cross between regions again for every node.
const StandInFrame = "stand-in"

// AppendFrame encodes a frame of a records stream.
func AppendFrame(frame []byte, cluster message.ClusterName, b Batch) []byte {
	frame = append(frame, cluster[:]...)
	frame = binary.BigEndian.AppendUint64(frame, uint64(b.After))
	frame = binary.BigEndian.AppendUint64(frame, uint64(b.Last))
	return append(frame, b.Records...)
}

// ParseFrame decodes a frame of a records stream. The batch shares its memory.
func ParseFrame(frame []byte) (message.ClusterName, Batch, error) {
	if len(frame) >= frameHeaderBytes {
		b := Batch{
			After:   tuple.Revision(binary.BigEndian.Uint64(frame[8:])),
			Last:    tuple.Revision(binary.BigEndian.Uint64(frame[16:])),
			Records: frame[frameHeaderBytes:],
		}
		if b.After <= b.Last && (b.After == b.Last) == (len(b.Records) == 0) {
			return message.ClusterName(frame), b, nil
		}
	}
	return message.ClusterName{}, Batch{}, errors.New("a malformed frame of log records")
}

// Push serves one subscriber from a window, a voter's or a relay's, until the stream ends.
// It passes the subscriber's region to admit, but does not wait for it.
func Push(ctx context.Context, s *mesh.Stream, from *Window, cluster func() message.ClusterName, admit func(context.Context, string)) {
	frame, err := s.Recv()
	standIn := string(frame) == StandInFrame
	if standIn {
		frame, err = s.Recv()
	}
	if err != nil {
		return
	}
	_, has, err := ParseFrame(frame)
	if err != nil {
		return
	}
	var listening sync.WaitGroup
	defer listening.Wait()
	defer s.Close()
	listening.Go(func() {
		if region, err := s.Recv(); err == nil {
			admit(ctx, string(region))
		}
	})
	// The first frame says where the stream starts. A subscriber with nothing starts from now.
	start := from.Head()
	if has.Last != 0 {
		start = min(start, has.Last)
	}
	var own mesh.Packed
	for b := (Batch{After: start, Last: start}); err == nil; b, err = from.Borrow(ctx, b.Last, message.BatchBytes) {
		var packed *mesh.Packed
		switch {
		case standIn && b.large():
		case b.shared == nil:
			frame, packed = packFrame(&own, frame, cluster(), b), &own
		default:
			packed = b.shared.pack(cluster(), b)
		}
		if from.Return(b); packed == nil {
			return
		}
		if _, err := s.SendPacked(packed); err != nil {
			return
		}
	}
}

// packFrame compresses only what the log has not. It returns its buffer, which may be used again once the frame has been sent.
func packFrame(into *mesh.Packed, buffer []byte, cluster message.ClusterName, b Batch) []byte {
	buffer = AppendFrame(buffer[:0], cluster, Batch{After: b.After, Last: b.Last})
	if b.Packed == nil || into.Join(buffer, b.Packed) != nil {
		buffer = append(buffer, b.Records...)
		into.Set(buffer)
	}
	return buffer
}

// sharedFrame is the frame of a batch. It is made and compressed once for all subscribers, and lasts while one is sending it.
type sharedFrame struct {
	mu     sync.Mutex // guards both fields
	name   message.ClusterName
	packed weak.Pointer[mesh.Packed]
}

func (f *sharedFrame) pack(cluster message.ClusterName, b Batch) *mesh.Packed {
	f.mu.Lock()
	defer f.mu.Unlock()
	packed := f.packed.Value()
	if packed == nil || f.name != cluster {
		packed = new(mesh.Packed)
		packFrame(packed, nil, cluster, b)
		f.name, f.packed = cluster, weak.Make(packed)
	}
	return packed
}
