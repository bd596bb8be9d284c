// Package token turns revisions and read positions into the opaque strings that clients hand back.
//
// Both kinds are unpadded base64url of:
//
//	format (1 byte) | revision (8, big-endian) | cluster name (8) | body | SipHash of all that (8)
//
// A token has no body. The name tells another cluster's token from a forged one, and the MAC keeps a
// client from making a node wait for a revision that was never written. The ID of the revision's Epoch and the
// number of its Term are XORed into the first half of the name.
package token

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/dchest/siphash"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	"quillhouse.example/pemba/internal/model/fault"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	tokenFormat = 0x01
	// A cursor's format is cursorFormat plus its Mode.
	cursorFormat = 0x81

	nameAt      = 9
	issuerAt    = nameAt + 4
	headerBytes = 17
	macBytes    = 8
	tokenBytes  = headerBytes + macBytes
	tokenChars  = (tokenBytes*8 + 5) / 6

	// maxForeignChars is the column width that SpiceDB tells its users to keep tokens in.
	maxForeignChars = 1024
)

// encoding is strict so that every changed character changes the bytes.
var encoding = base64.RawURLEncoding.Strict()

// ErrSpiceDB reports a token that SpiceDB issued. It names no snapshot here.
var ErrSpiceDB error = fault.New(codes.InvalidArgument, "",
	"invalid token: SpiceDB issued it, so it names no snapshot of this cluster; use it with at_least_as_fresh, or get a new token")

var (
	errGarbled = errors.New("it is garbled or cut short; pass it on exactly as it was received")
	errForged  = errors.New("its signature is wrong, so it was altered or forged")
)

// Encode returns the token of a stamp.
func (l Lineage) Encode(c *ident.Cluster, at Stamp) string {
	var text [tokenChars]byte
	return string(l.Append(text[:0], c, at))
}

// Append appends the token of a stamp to dst.
func (l Lineage) Append(dst []byte, c *ident.Cluster, at Stamp) []byte {
	var raw [tokenBytes]byte
	issuer := l.issuer(c)
	at.Revision += l.offset()
	return encoding.AppendEncode(dst, sign(&issuer, appendHeader(raw[:0], tokenFormat, &issuer, at)))
}

// Issuer returns the name that a token bears, for tools that lack the cluster's keys. Its last half is the same in every term.
func Issuer(text string) ([]byte, error) {
	raw, err := unverified(text)
	if err != nil {
		return nil, err
	}
	return raw[nameAt:headerBytes], nil
}

// RevisionOf returns the revision that a token claims, or zero if the text is no token.
func RevisionOf(text string) tuple.Revision {
	var raw [tokenBytes]byte
	if !unpack(&raw, strings.TrimSpace(text)) || raw[0] != tokenFormat {
		return 0
	}
	return tuple.Revision(binary.BigEndian.Uint64(raw[1:]))
}

// IsPlausible reports whether a text has the form of a token, with a revision that a log could reach in 25 years.
// One in 268 million random texts of that length does.
func IsPlausible(text string) bool {
	revision := RevisionOf(text)
	return revision != 0 && revision < 1<<44
}

// BeginsAsOne reports whether a text starts with a token's format, and the leading zeros of its revision.
func BeginsAsOne(text string) bool {
	return strings.HasPrefix(strings.TrimSpace(text), encoding.EncodeToString([]byte{tokenFormat}))
}

// unpack decodes a text that has the length of a token. Most checks have one, and the library takes three times as long.
func unpack(raw *[tokenBytes]byte, text string) bool {
	if len(text) != tokenChars {
		return false
	}
	var seen byte
	for i := range tokenChars / 4 {
		a, b, c, d := sextets[text[4*i]], sextets[text[4*i+1]], sextets[text[4*i+2]], sextets[text[4*i+3]]
		raw[3*i], raw[3*i+1], raw[3*i+2], seen = a<<2|b>>4, b<<4|c>>2, c<<6|d, seen|a|b|c|d
	}
	a, b := sextets[text[tokenChars-2]], sextets[text[tokenChars-1]]
	raw[tokenBytes-1] = a<<2 | b>>4
	return seen|a|b < 64 && b<<4 == 0
}

// sextets has the six bits of each character of the encoding, and a larger value for any other byte.
var sextets = func() (table [256]byte) {
	for char := range table {
		table[char] = 0xff
	}
	for bits := range byte(64) {
		table[encoding.EncodeToString([]byte{bits << 2})[0]] = bits
	}
	return table
}()

func unverified(text string) ([]byte, error) {
	raw, err := encoding.DecodeString(text)
	if err != nil || len(raw) != tokenBytes || raw[0] != tokenFormat {
		return nil, fmt.Errorf("%.60q is not one of Pemba's tokens", text)
	}
	return raw, nil
}

// Decode returns the stamp of one of this cluster's tokens. It allocates only to say why one is invalid.
// Whether the log still has that record is for Terms.Has to say.
func (l Lineage) Decode(c *ident.Cluster, text string) (Stamp, error) {
	text = strings.TrimSpace(text)
	cause := errGarbled
	var raw [tokenBytes]byte
	if unpack(&raw, text) {
		issuer := l.issuer(c)
		if !bears(raw[:], &issuer) {
			if err := l.refusalOf(raw[:]); err != nil {
				return Stamp{}, err
			}
		}
		var at Stamp
		if at, _, cause = verify(&issuer, tokenFormat, raw[:]); cause == nil {
			at.Revision -= l.offset()
			return at, nil
		}
	}
	if IsSpiceDB(text) {
		return Stamp{}, ErrSpiceDB
	}
	return Stamp{}, fault.New(codes.InvalidArgument, "", "invalid token: %v", cause)
}

// AtLeast is Decode for at_least_as_fresh. Any snapshot will do for a token that a backup holds.
func (l Lineage) AtLeast(c *ident.Cluster, text string) (Stamp, error) {
	at, err := l.Decode(c, text)
	if errors.Is(err, ErrBeforeRestore) {
		return Stamp{}, nil
	}
	return at, err
}

func appendHeader(b []byte, format byte, c *ident.Cluster, at Stamp) []byte {
	b = binary.BigEndian.AppendUint64(append(b, format), uint64(at.Revision))
	return binary.BigEndian.AppendUint64(b, binary.BigEndian.Uint64(c.Name[:])^uint64(at.Epoch)<<32)
}

// bears reports whether a header has a cluster's name, in any epoch.
func bears(header []byte, c *ident.Cluster) bool {
	return bytes.Equal(header[issuerAt:headerBytes], c.Name[issuerAt-nameAt:])
}

func mac(c *ident.Cluster, b []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(c.TokenKey[:8]), binary.LittleEndian.Uint64(c.TokenKey[8:]), b)
}

func sign(c *ident.Cluster, b []byte) []byte { return binary.BigEndian.AppendUint64(b, mac(c, b)) }

// verify returns the stamp and body of a signed value, or the cause for refusing it.
func verify(c *ident.Cluster, format byte, raw []byte) (Stamp, []byte, error) {
	if len(raw) < tokenBytes {
		return Stamp{}, nil, errGarbled
	}
	signed := raw[:len(raw)-macBytes]
	switch name := signed[nameAt:headerBytes]; {
	case signed[0] != format:
		return Stamp{}, nil, fmt.Errorf("its format (%d) is unknown, so it is garbled or from a newer version of Pemba", signed[0])
	case !bears(signed, c):
		return Stamp{}, nil, fmt.Errorf("another cluster (%x) issued it; this is cluster %x", [8]byte(name), c.Name)
	case mac(c, signed) != binary.BigEndian.Uint64(raw[len(signed):]):
		return Stamp{}, nil, errForged
	}
	epoch := EpochID(binary.BigEndian.Uint32(signed[nameAt:]) ^ binary.BigEndian.Uint32(c.Name[:]))
	return Stamp{Revision: tuple.Revision(binary.BigEndian.Uint64(signed[1:])), Epoch: epoch}, signed[headerBytes:], nil
}

// IsSpiceDB recognises SpiceDB's tokens: padded base64 of a protobuf message. After an optional version
// number comes field 2 (the old form) or 3, which is itself a message whose field 1 is the revision.
func IsSpiceDB(text string) bool {
	if len(text) > maxForeignChars {
		return false
	}
	raw, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return false
	}
	if field, kind, n := protowire.ConsumeField(raw); field == 1 && kind == protowire.VarintType {
		raw = raw[n:]
	}
	field, kind, n := protowire.ConsumeTag(raw)
	if n < 0 || kind != protowire.BytesType || (field != 2 && field != 3) {
		return false
	}
	inner, size := protowire.ConsumeBytes(raw[n:])
	if n+size != len(raw) {
		return false
	}
	field, _, n = protowire.ConsumeField(inner)
	return n > 0 && field == 1
}
