package mesh

import (
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// Packed is a frame that travels compressed between processes. Recv returns it as it was.
// The zero value is ready for Set.
type Packed struct {
	plain []byte

	mu         sync.Mutex // guards the rest, since streams may share a frame
	compressed []byte
	current    bool
}

// Set gives it a frame, which must not change until it has been sent. It reuses the memory of the last.
func (p *Packed) Set(frame []byte) { p.plain, p.current = frame, false }

func (p *Packed) compress() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.current {
		p.compressed, p.current = s2.Encode(p.compressed[:cap(p.compressed)], p.plain), true //nolint:staticcheck // Released peers read S2, and not its successor.
	}
	return p.compressed
}

// SendPacked is Send, and returns how many bytes the frame took on the network.
func (s *Stream) SendPacked(p *Packed) (sentBytes int, _ error) {
	if s.compresses && len(p.plain) <= MaxFrameBytes {
		if compressed := p.compress(); len(compressed) < len(p.plain) {
			return len(compressed), s.send(packedFlag, compressed)
		}
	}
	return len(p.plain), s.Send(p.plain)
}

func unpack(buffer, compressed []byte) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil || size > MaxFrameBytes {
		return nil, errors.Join(err, errors.New("a compressed frame has no valid size"))
	}
	return s2.Decode(slices.Grow(buffer[:0], size)[:size], compressed)
}
