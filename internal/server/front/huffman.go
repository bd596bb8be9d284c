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

// huffmanBit marks the length of a text that is in Huffman's code.
const huffmanBit = 0x80

// decodeHuffman reads a few common characters itself, as each call's timeout has, and leaves any other text to the library.
func decodeHuffman(encoded []byte) (t headerText, err error) {
	if !t.short.decode(encoded) {
		t.short = shortText{}
		t.long, err = hpack.HuffmanDecodeToString(encoded)
	}
	return t, err
}

// decode reports false, and leaves the text undefined, unless it is short and all its codes are.
func (t *shortText) decode(encoded []byte) bool {
	const wordBits = 64
	if len(encoded) > wordBits/8 {
		return false
	}
	var word uint64
	for _, b := range encoded {
		word = word<<8 | uint64(b)
	}
	left, length := uint(8*len(encoded)), 0
	word <<= wordBits - left
	*t = shortText{}
	for ; length < shortChars; length++ {
		code := shortCodes[word>>(wordBits-8)]
		if uint(code.bits)-1 >= left { // It has no short code, or one that is longer than the rest.
			break
		}
		t.chars[length] = code.char
		word <<= code.bits % wordBits
		left -= uint(code.bits)
	}
	t.length = uint8(length)
	return left < 8 && word>>(wordBits-left) == 1<<left-1 // Only padding is left.
}
