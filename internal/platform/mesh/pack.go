package mesh

import (
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"
)

// Packed is a frame that travels compressed. Recv returns it as it was.
// The zero value is ready for Set.
type Packed struct {
	// sent is what travels: compressed, or the frame itself if that is no larger.
	sent, compressed []byte
	isCompressed     bool
}

// Set compresses a frame, which must not change until it has been sent. It reuses the memory of the last.
func (p *Packed) Set(frame []byte) {
	p.compressed = compress(p.compressed, frame)
	p.sent, p.isCompressed = p.compressed, true
	if len(p.compressed) >= len(frame) || len(frame) > MaxFrameBytes {
		p.sent, p.isCompressed = frame, false
	}
}

// Join makes a frame of a head, and of a tail that is a block of S2 already.
func (p *Packed) Join(head, packedTail []byte) (err error) {
	p.compressed, err = s2.ConcatBlocks(p.compressed[:0], compress(nil, head), packedTail)
	p.sent, p.isCompressed = p.compressed, true
	return err
}

// SendPacked is Send, and returns how many bytes the frame took on the network.
func (s *Stream) SendPacked(p *Packed) (sentBytes int, _ error) {
	if !p.isCompressed {
		return len(p.sent), s.Send(p.sent)
	}
	return len(p.sent), s.send(packedFlag, p.sent)
}

func compress(buffer, plain []byte) []byte {
	return s2.Encode(buffer[:cap(buffer)], plain) //nolint:staticcheck // Released peers read S2, and not its successor.
}

func unpack(buffer, compressed []byte) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil || size > MaxFrameBytes {
		return nil, errors.Join(err, errors.New("a compressed frame has no valid size"))
	}
	return s2.Decode(slices.Grow(buffer[:0], size)[:size], compressed)
}
