package token

import (
	"fmt"
	"hash/crc32"
	"strings"
)

// WithStage adds to a token how many stages of the next revision a watcher has had, and a checksum.
func WithStage(text string, stage int) string {
	text = fmt.Sprintf("%s~%02x", text, stage)
	return fmt.Sprintf("%s%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// CutStage undoes WithStage. It returns any other text whole.
func CutStage(text string) (plain string, stage int) {
	plain, rest, found := strings.Cut(text, "~")
	if !found {
		return text, 0
	}
	var read int
	if _, err := fmt.Sscanf(rest, "%2x", &read); err != nil || WithStage(plain, read) != text {
		return text, 0
	}
	return plain, read
}
