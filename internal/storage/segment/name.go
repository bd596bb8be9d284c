package segment

import (
	"encoding/base64"
	"encoding/hex"
	"slices"
)

// form says how an object's id is packed: its length, and in the low bits its alphabet. Ids are most of a segment.
// Many are numbers, digests or UUIDs, whose digits are random: those are packed here, since no compressor does better,
// and reading them then needs none. Other long ones go apart, to the text of their block (text.go).
type form uint64

const (
	plainText form = iota
	hexDigits
	uuidText
	// base64Text has, in the place of its length, that of the bytes and then the number of its encoding.
	base64Text

	alphabetBits = 2
	uuidLength   = 36

	// These would be base64Text of no bytes. An id that is apart ends with a zero there. No id has textFollows.
	apart       = 0<<alphabetBits | base64Text
	textFollows = 1<<alphabetBits | base64Text

	// shortBytes is the length up to which an id is not worth a compressor.
	shortBytes = 12
)

var base64Encodings = [2]*base64.Encoding{base64.StdEncoding.Strict(), base64.RawURLEncoding.Strict()}

// uuidPairs holds the place of each pair of digits in a UUID.
var uuidPairs = [16]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

// pairs maps a byte to its two digits. With it a scan is a tenth faster than with package hex.
var pairs = func() (table [256][2]byte) {
	for b := range table {
		hex.Encode(table[b][:], []byte{byte(b)})
	}
	return table
}()

// digits maps a character to its value, or to notDigit.
var digits = func() (table [256]byte) {
	for c := range table {
		table[c] = notDigit
	}
	for value, c := range []byte("0123456789abcdef") {
		table[c] = byte(value)
	}
	return table
}()

const notDigit = 0x10

func (f form) alphabet() form { return f % (1 << alphabetBits) }
func (f form) length() int    { return int(f >> alphabetBits) }

// packedBytes returns the size of a packed id, or -1 if no id has the form.
func (f form) packedBytes() int {
	switch {
	case f>>alphabetBits > maxBlockBytes:
		return -1
	case f.alphabet() == plainText:
		return f.length()
	case f.alphabet() == hexDigits:
		return (f.length() + 1) / 2
	case f == uuidLength<<alphabetBits|uuidText:
		return 16
	case f.alphabet() == base64Text:
		return f.length() / len(base64Encodings)
	}
	return -1
}

// pack appends an id in the shortest form of the old format that holds it.
func pack(dst, id []byte) ([]byte, form) {
	length := form(len(id)) << alphabetBits
	if len(id) == uuidLength && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-' {
		var packed [len(uuidPairs)]byte
		var seen byte
		for i, at := range &uuidPairs {
			high, low := digits[id[at]], digits[id[at+1]]
			packed[i], seen = high<<4|low, seen|high|low
		}
		if seen < notDigit {
			return append(dst, packed[:]...), length | uuidText
		}
	} else if packed, ok := packDigits(dst, id); ok {
		return packed, length | hexDigits
	}
	return append(dst, id...), length + plainText
}

// packBase64 appends an id that is base64 and looks random, as words in the same letters do not.
func packBase64(dst, id []byte) (_ []byte, _ form, ok bool) {
	var upper, lower int
	for _, c := range id { // Without a branch, which random letters would defeat.
		upper, lower = upper+(int(c-'A')-26)>>8&1, lower+(int(c-'a')-26)>>8&1
	}
	if 5*min(upper, lower) < len(id) {
		return nil, 0, false
	}
	for number, encoding := range base64Encodings {
		packed, err := encoding.AppendDecode(dst, id)
		if n := len(packed) - len(dst); err == nil && encoding.EncodedLen(n) == len(id) {
			return packed, form(n*len(base64Encodings)+number)<<alphabetBits | base64Text, true
		}
	}
	return nil, 0, false
}

func packDigits(dst, text []byte) ([]byte, bool) {
	var seen byte
	for ; len(text) > 1 && seen < notDigit; text = text[2:] {
		high, low := digits[text[0]], digits[text[1]]
		dst, seen = append(dst, high<<4|low), seen|high|low
	}
	if len(text) == 1 {
		dst, seen = append(dst, digits[text[0]]<<4), seen|digits[text[0]]
	}
	return dst, seen < notDigit
}

// unpack appends the id that has been packed into f.packedBytes bytes, or that was apart.
func unpack(dst, packed []byte, f form) []byte {
	switch start := len(dst); f.alphabet() {
	case base64Text:
		if f == apart {
			return append(dst, packed...)
		}
		return base64Encodings[f.length()%len(base64Encodings)].AppendEncode(dst, packed)
	case hexDigits:
		dst = slices.Grow(dst, 2*len(packed))[:start+2*len(packed)]
		for i, b := range packed {
			*(*[2]byte)(dst[start+2*i:]) = pairs[b]
		}
		return dst[:start+f.length()]
	case uuidText:
		dst = append(dst, "00000000-0000-0000-0000-000000000000"...)
		for i, at := range &uuidPairs {
			*(*[2]byte)(dst[start+int(at):]) = pairs[packed[i]]
		}
		return dst
	default:
		return append(dst, packed...)
	}
}
