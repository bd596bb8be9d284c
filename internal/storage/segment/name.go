package segment

import (
	"encoding/hex"
	"slices"
)

// form says how an object's id is packed: its length, and in the low bits its alphabet. Ids are most of a
// segment, and most are numbers, digests or UUIDs, whose lower-case hexadecimal digits take half a byte each.
type form uint64

const (
	plainText form = iota
	hexDigits
	uuidText

	alphabetBits = 2
	uuidLength   = 36
)

// uuidGroups holds the bounds of a UUID's groups of digits.
var uuidGroups = [...][2]int{{0, 8}, {9, 13}, {14, 18}, {19, 23}, {24, 36}}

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
	}
	return -1
}

// pack appends an id in the shortest form that holds it.
func pack(dst, id []byte) ([]byte, form) {
	length := form(len(id)) << alphabetBits
	if len(id) == uuidLength && id[8] == '-' && id[13] == '-' && id[18] == '-' && id[23] == '-' {
		packed, ok := dst, true
		for i := 0; i < len(uuidGroups) && ok; i++ {
			packed, ok = packDigits(packed, id[uuidGroups[i][0]:uuidGroups[i][1]])
		}
		if ok {
			return packed, length | uuidText
		}
	} else if packed, ok := packDigits(dst, id); ok {
		return packed, length | hexDigits
	}
	return append(dst, id...), length + plainText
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

// unpack appends the id that has been packed into f.packedBytes bytes.
func unpack(dst, packed []byte, f form) []byte {
	switch start := len(dst); f.alphabet() {
	case hexDigits:
		return hex.AppendEncode(dst, packed)[:start+f.length()]
	case uuidText:
		dst = slices.Grow(dst, uuidLength)[:start+uuidLength]
		for _, group := range uuidGroups {
			n := (group[1] - group[0]) / 2
			hex.Encode(dst[start+group[0]:], packed[:n])
			if packed = packed[n:]; len(packed) > 0 {
				dst[start+group[1]] = '-'
			}
		}
		return dst
	default:
		return append(dst, packed...)
	}
}
