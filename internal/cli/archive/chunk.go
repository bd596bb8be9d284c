package archive

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// defaultChunkRows is the usual size of a chunk. None has more than twice as many rows.
	defaultChunkRows = 500_000
	maxChunkBytes    = 96 << 20
	maxLineBytes     = 1 << 20
)

// File is a source of relationships in their text form, one a line. A name that ends in .gz means gzip.
type File struct {
	Name string
	io.Reader
}

// row is a line that is neither blank nor a comment.
type row struct {
	line int
	text string
}

// chunk is the rows that one stream imports.
type chunk struct {
	file string
	rows []row
	// number counts the chunks of a run, from zero.
	number int
}

// digest identifies the chunk by its content.
func (c *chunk) digest() string {
	hash := sha256.New()
	var line []byte
	for _, r := range c.rows {
		line = append(append(line[:0], r.text...), '\n')
		hash.Write(line)
	}
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

func (c *chunk) at(r row, err error) error { return fmt.Errorf("%s:%d: %w", c.file, r.line, err) }

// readChunks cuts a file into chunks of about the given number of rows, until emit returns false.
//
// A chunk ends at a row that its content marks out. So mending or removing a bad row leaves the other
// chunks as they were, and a resumed import recognises them.
func readChunks(file File, chunkRows int, emit func(*chunk) bool) error {
	text := file.Reader
	if strings.HasSuffix(file.Name, ".gz") {
		var err error
		if text, err = gzip.NewReader(text); err != nil {
			return fmt.Errorf("%s: %w", file.Name, err)
		}
	}
	lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(encoding.Nop.NewDecoder())))
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	c, sizeBytes, line := &chunk{file: file.Name}, 0, 1
	// After an error the scanner still yields what it holds, whose last line may be cut short.
	for ; lines.Scan() && lines.Err() == nil; line++ {
		r := row{line: line, text: strings.TrimSpace(lines.Text())}
		if r.text == "" || strings.HasPrefix(r.text, "//") {
			continue
		}
		c.rows, sizeBytes = append(c.rows, r), sizeBytes+len(r.text)
		marked := len(c.rows) >= chunkRows*3/4 && crc32.ChecksumIEEE([]byte(r.text))%uint32(chunkRows/4+1) == 0
		if marked || len(c.rows) >= 2*chunkRows || sizeBytes >= maxChunkBytes {
			if !emit(c) {
				return nil
			}
			c, sizeBytes = &chunk{file: file.Name}, 0
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return c.at(row{line: line}, fmt.Errorf("the line is longer than %d MiB; put one relationship on each line", maxLineBytes>>20))
	case err != nil:
		return c.at(row{line: line}, fmt.Errorf("the file cannot be read further: %w", err))
	case len(c.rows) > 0:
		emit(c)
	}
	return nil
}
