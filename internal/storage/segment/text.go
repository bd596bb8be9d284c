package segment

import (
	"github.com/klauspost/compress/zstd"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

// The text of a block of rows is the ids that are apart, in order. If there is any, the block starts with it:
//
//	0 | size | the text, compressed by Zstandard
//
// A block of packed ids has none, and costs no call of the compressor. Compressing whole blocks was larger, since
// random bytes spoil the code for the letters, and slower.
const (
	// textWeight is how many bytes of text count as one in cutting blocks, so that they come to about a page.
	textWeight = 2
	// maxTextBytes is several times what a block can have.
	maxTextBytes = 64 << 10
)

// Options are the only cause of an error here.
var textDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxTextBytes))

// textEncoder takes memory only once it has met some text.
type textEncoder struct {
	zstd             *zstd.Encoder
	compressed, head []byte
}

// encode returns what a block with the text starts with, which is valid until the next call.
func (e *textEncoder) encode(text []byte) []byte {
	if e.zstd == nil {
		e.zstd, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(maxTextBytes))
	}
	e.compressed = e.zstd.EncodeAll(text, e.compressed[:0])
	e.head = tuple.AppendString(append(e.head[:0], 0), e.compressed)
	return e.head
}

// cutText splits a block into its compressed text and its records.
func cutText(block []byte) (compressed, records []byte, ok bool) {
	if len(block) == 0 || block[0] != 0 {
		return nil, block, true
	}
	return row.Cut(block[1:])
}
