package archive

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// pastFlaw returns what is left of a file from the first sound frame after one that is not, if there is any.
// The last whole change before the flaw was read, and the rest has the whole of every change after wholeAfter.
func (f changesFile) pastFlaw(flawAt int64, read tuple.Revision) (rest changesFile, wholeAfter tuple.Revision, found bool) {
	file, err := f.in.open(f.path)
	if err != nil {
		return f, 0, false
	}
	defer file.Close()
	chunk, offset := nextSoundFrame(file, flawAt+1)
	if chunk == nil {
		return f, 0, false
	}
	f.after, f.startBytes = token.RevisionOf(chunk.After), offset
	// Nothing marks the first part of a change, so the damage may have taken earlier parts of this one.
	mayBePart := len(chunk.Changes) == 1 && chunk.Last().Kind != change.Tick
	tookOnlyEarlier := f.after > read && isOneFrame(io.NewSectionReader(file, flawAt, offset-flawAt))
	if mayBePart && !tookOnlyEarlier {
		return f, chunk.Last().Revision(), true
	}
	return f, f.after, true
}

func nextSoundFrame(file io.ReaderAt, offset int64) (*trail.Chunk, int64) {
	from := func(offset int64) io.Reader { return io.NewSectionReader(file, offset, math.MaxInt64-offset) }
	for rest := bufio.NewReader(from(offset)); ; offset++ {
		header, err := rest.Peek(frameHeaderBytes)
		if err != nil {
			return nil, 0
		}
		if isFrameHeader(header) {
			payload, _ := readFrame(from(offset)) // No payload cannot be inflated.
			if chunk, err := inflate(payload); err == nil {
				return chunk, offset
			}
		}
		_, _ = rest.Discard(1) // It has been peeked at.
	}
}

// isOneFrame reports whether damaged bytes still have the length or the checksum of a single frame in their header.
func isOneFrame(damaged *io.SectionReader) bool {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(damaged, header[:]); err != nil {
		return false
	}
	if int64(binary.BigEndian.Uint32(header[:])) == damaged.Size()-frameHeaderBytes {
		return true
	}
	sum := crc32.New(castagnoli)
	_, err := io.Copy(sum, damaged)
	return err == nil && sum.Sum32() == binary.BigEndian.Uint32(header[4:])
}
