package workload

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"
)

// idStyle is a way to spell a code of 60 bits as an id.
type idStyle uint8

const (
	// numbers are 16 hexadecimal digits.
	numbers idStyle = iota
	// uuids are of version 4.
	uuids
	// addresses are like e-mail addresses, in the characters that an id may have: kobela_mitaru-senofipa=taru_com.
	addresses
	// paths have 30 to 50 characters: taru/projects/legal/kobelamitaru-senofipa.
	paths
	// digests are 44 random characters of base64, and handles 40.
	digests
	handles
)

// MaxIDBytes bounds the length of an id.
const MaxIDBytes = 50

// A syllable holds six bits of a code.
const consonants, vowels = "bcdfghjklmnprstv", "aeio"

var pathWords = [...]string{"teams", "projects", "shared", "archive", "legal", "finance", "engineering", "sales"}

// append appends the id. Addresses and paths also name the object's organization, given its hash.
func (s idStyle) append(dst []byte, code, org uint64) []byte {
	switch s {
	case addresses:
		dst = append(appendSyllables(dst, code, 3), '_')
		dst = append(appendSyllables(dst, code>>18, 3), '-')
		dst = append(appendSyllables(dst, code>>36, 4), '=')
		return append(appendSyllables(dst, org, 2+int(org>>62)), "_com"...)
	case paths:
		dst = append(appendSyllables(dst, org, 2), '/')
		dst = append(append(dst, pathWords[code%8]...), '/')
		dst = append(append(dst, pathWords[code/8%8]...), '/')
		return appendSyllables(append(appendSyllables(dst, code, 6), '-'), code>>36, 4)
	case digests, handles:
		var raw [40]byte
		for i := 0; i < len(raw); i += 8 {
			binary.BigEndian.PutUint64(raw[i:], mix(code+uint64(i)<<56))
		}
		binary.BigEndian.PutUint64(raw[:], code<<4|mix(code)&0xf)
		if s == handles {
			return base64.StdEncoding.AppendEncode(dst, raw[:30])
		}
		return base64.StdEncoding.AppendEncode(dst, raw[:33])
	}
	low := 0xa<<60 | code
	if s == numbers {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, hexDigits(low>>32)), hexDigits(low))
	}
	high := mix(code)&^0xf000 | 0x4000
	dst = binary.BigEndian.AppendUint64(dst, hexDigits(high>>32))
	for _, digits := range [...]uint64{hexDigits(high), hexDigits(low >> 32)} {
		dst = binary.BigEndian.AppendUint32(append(dst, '-'), uint32(digits>>32))
		dst = binary.BigEndian.AppendUint32(append(dst, '-'), uint32(digits))
	}
	return binary.BigEndian.AppendUint64(dst, hexDigits(low))
}

// hexDigits spells the low 32 bits of x, with a digit in each byte. It makes all eight at once, where encoding/hex loops.
func hexDigits(x uint64) uint64 {
	const eachByte = 0x0101010101010101
	x = x&0xffff0000<<16 | x&0xffff
	x = (x | x<<8) & 0x00ff00ff00ff00ff
	x = (x | x<<4) & (0xf * eachByte)
	letters := (x + 6*eachByte) >> 4 & eachByte
	return x + '0'*eachByte + ('a'-'0'-10)*letters
}

func appendSyllables(dst []byte, bits uint64, n int) []byte {
	for range n {
		dst, bits = append(dst, consonants[bits&15], vowels[bits>>4&3]), bits>>6
	}
	return dst
}

// code is the inverse of append. For any other text it returns a code that is spelled otherwise.
func (s idStyle) code(id string) (code uint64) {
	switch s {
	case addresses, paths:
		letters := strings.ReplaceAll(strings.ReplaceAll(id[strings.LastIndexByte(id, '/')+1:], "-", ""), "_", "")
		for i := 0; i < 10 && 2*i+1 < len(letters); i++ {
			code |= uint64(strings.IndexByte(consonants, letters[2*i])|strings.IndexByte(vowels, letters[2*i+1])<<4) << (6 * i)
		}
	case digests, handles:
		if raw, _ := base64.StdEncoding.DecodeString(id); len(raw) >= 8 {
			code = binary.BigEndian.Uint64(raw) >> 4
		}
	default:
		digits := strings.ReplaceAll(id, "-", "")
		code, _ = strconv.ParseUint(digits[max(0, len(digits)-15):], 16, 64)
	}
	return code & objectMask
}
