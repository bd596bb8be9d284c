package token

import (
	"encoding/binary"
	"strings"
)

// Separator joins tokens into one that names the newest of their snapshots. Only a node can compare tokens
// safely: the one with the lower revision may be garbled, or name writes that this history has lost.
const Separator = "."

// MaxJoinedChars has room for over a hundred tokens.
const MaxJoinedChars = 4096

// StoredChars is the room that programs are told to leave for a token.
const StoredChars = 1024

// Claim is what a token says of itself. The revisions of two with the same name are in the order of their snapshots.
type Claim struct {
	Name     string
	Revision uint64
}

// Read returns a token's claim, for clients, which cannot verify it. It trims white space, as a node does.
func Read(text string) (Claim, error) {
	raw, err := unverified(strings.TrimSpace(text))
	if err != nil {
		return Claim{}, err
	}
	return Claim{Name: string(raw[nameAt:headerBytes]), Revision: binary.BigEndian.Uint64(raw[1:])}, nil
}

// Newest returns the part of a joined token that claims the highest revision, or the whole text if a part cannot be read.
func Newest(text string) string {
	if !strings.Contains(text, Separator) {
		return text
	}
	newest, highest := text, uint64(0)
	for part := range strings.SplitSeq(text, Separator) {
		claim, err := Read(part)
		if err != nil {
			return text
		}
		if claim.Revision >= highest {
			newest, highest = part, claim.Revision
		}
	}
	return newest
}
