package front

import (
	"strings"

	"golang.org/x/net/http2/hpack"
)

// shortCode is a character whose Huffman code has at most eight bits, or none if bits is zero.
type shortCode struct{ char, bits uint8 }

// shortCodes is indexed by the next eight bits of a text.
var shortCodes = func() (table [256]shortCode) {
	for char := range rune(128) {
		eight := hpack.AppendHuffmanString(nil, strings.Repeat(string(char), 8))
		if bits := len(eight); bits <= 8 {
			for rest := range 1 << (8 - bits) {
				table[int(eight[0])>>(8-bits)<<(8-bits)|rest] = shortCode{uint8(char), uint8(bits)}
			}
		}
	}
	return table
}()

// decodeHuffman reads a few common characters itself, as each call's timeout has, and leaves any other text to the library.
func decodeHuffman(encoded []byte) (headerText, error) {
	if short, ok := decodeShort(encoded); ok {
		return headerText{short: short}, nil
	}
	long, err := hpack.HuffmanDecodeToString(encoded)
	return headerText{long: long}, err
}

func decodeShort(encoded []byte) (t shortText, ok bool) {
	const wordBits = 64
	if len(encoded) > wordBits/8 {
		return t, false
	}
	var word uint64
	for i, b := range encoded {
		word |= uint64(b) << (wordBits - 8 - 8*i)
	}
	left := uint8(8 * len(encoded))
	for code := shortCodes[word>>(wordBits-8)]; code.bits != 0 && code.bits <= left; code = shortCodes[word>>(wordBits-8)] {
		t.chars[t.length] = code.char
		t.length++
		word <<= code.bits
		left -= code.bits
	}
	return t, left < 8 && word>>(wordBits-left) == 1<<left-1 // Only padding is left.
}
