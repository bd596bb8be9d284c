package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// A file of changes is a run of frames, each of which is synced before the next is written:
//
//	payload's length (4 bytes) | payload's CRC (4) | CRC of those (4) | payload
//
// A payload is a trail.Chunk, deflated. The first holds only a Tick, which says where the file begins. An empty one
// seals the file, and says that another follows.
const (
	frameHeaderBytes = 12
	// maxChunkMessage is more than the largest schema needs.
	maxChunkMessage = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func frameOf(payload []byte) []byte {
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(payload, castagnoli))
	return append(binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, castagnoli)), payload...)
}

func isFrameHeader(b []byte) bool {
	return len(b) >= frameHeaderBytes && crc32.Checksum(b[:8], castagnoli) == binary.BigEndian.Uint32(b[8:]) && binary.BigEndian.Uint32(b) <= maxChunkMessage
}

// fileEnd is how a file of changes ends.
type fileEnd struct {
	// last is its last whole change, which ends at wholeBytes. Anything else after that is a torn tail.
	last       *trail.Change
	wholeBytes int64
	sealed     bool
	torn       bool
}

// readChanges visits a file's chunks, including those of a last change that is not whole.
func readChanges(path string, visit func(*trail.Chunk) error) (end fileEnd, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return end, err
	}
	defer file.Close()
	frames, offset := bufio.NewReaderSize(file, 1<<20), int64(0)
	for {
		payload, err := readFrame(frames)
		var chunk *trail.Chunk
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, errTorn):
			end.torn = errors.Is(err, errTorn) || end.last != nil && offset > end.wholeBytes
			return end, nil
		case err == nil && len(payload) == 0:
			end.sealed = true
			return end, nil
		case err == nil:
			chunk, err = inflate(payload)
		}
		if err != nil {
			return end, fmt.Errorf("%s is damaged at byte %d: %w", path, offset, err)
		}
		if err := visit(chunk); err != nil {
			return end, err
		}
		offset += frameHeaderBytes + int64(len(payload))
		if !chunk.Last().More {
			end.last, end.wholeBytes = chunk.Last(), offset
		}
	}
}

var errTorn, errChecksum = errors.New("the last frame was not written whole"), errors.New("a checksum is wrong")

// readFrame takes a bad frame for torn only if nothing sound follows it, and a crash could have left it so: cut short,
// with zeros for its end, or with no header.
func readFrame(r *bufio.Reader) ([]byte, error) {
	header, err := r.Peek(frameHeaderBytes)
	if len(header) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !isFrameHeader(header) {
		rest, err := io.ReadAll(io.LimitReader(r, 2*maxChunkMessage))
		for ; err == nil && len(rest) > 0; rest = rest[1:] {
			if isFrameHeader(rest) {
				return nil, errChecksum
			}
		}
		return nil, cmp.Or(err, errTorn)
	}
	frame := make([]byte, frameHeaderBytes+int(binary.BigEndian.Uint32(header)))
	if _, err := io.ReadFull(r, frame); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errTorn
	} else if err != nil {
		return nil, err
	}
	payload := frame[frameHeaderBytes:]
	if crc32.Checksum(payload, castagnoli) == binary.BigEndian.Uint32(frame[4:]) {
		return payload, nil
	}
	if _, err := r.Peek(1); errors.Is(err, io.EOF) && bytes.HasSuffix(payload, make([]byte, 8)) {
		return nil, errTorn
	}
	return nil, errChecksum
}

func inflate(payload []byte) (*trail.Chunk, error) {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(payload)), maxChunkMessage))
	if err != nil {
		return nil, err
	}
	return trail.DecodeChunk(encoded)
}

// changesWriter appends to a backup's last file of changes.
type changesWriter struct {
	dir      string
	file     *os.File
	deflater *flate.Writer
	deflated bytes.Buffer
	// The file begins after first. Its last whole change is last, which ends at wholeBytes.
	first, last           trail.Change
	wholeBytes, sizeBytes int64
}

func newChangesWriter(dir string) *changesWriter {
	deflater, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is a valid one.
	return &changesWriter{dir: dir, deflater: deflater}
}

// open goes on after a file's last whole change.
func (w *changesWriter) open(path string) error {
	var first *trail.Change
	end, err := readChanges(path, func(c *trail.Chunk) error {
		first = cmp.Or(first, &c.Changes[0])
		return nil
	})
	switch {
	case err != nil:
		return err
	case end.sealed:
		return errNextMissing(path)
	case end.last == nil:
		return fmt.Errorf("%s is damaged: it has no first frame", path)
	}
	if w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return err
	}
	w.first, w.last, w.wholeBytes = *first, *end.last, end.wholeBytes
	return w.dropTail()
}

func errNextMissing(path string) error {
	return fmt.Errorf("the backup is damaged: the file of changes that follows %s is missing", path)
}

// begin starts a file for the changes after one, and seals the file before.
func (w *changesWriter) begin(after trail.Change) error {
	start := trail.Chunk{After: after.Token, Changes: []trail.Change{{Token: after.Token, Time: after.Time, Kind: change.Tick}}}
	frame, path, previous := w.frame(start.Encode()), filepath.Join(w.dir, changesName(after.Revision())), w.file
	if err := replaceFile(path, frame); err != nil {
		return err
	}
	if previous != nil {
		_, err := previous.Write(frameOf(nil))
		if err := cmp.Or(err, previous.Sync(), previous.Close()); err != nil {
			return err
		}
	}
	return w.open(path)
}

func (w *changesWriter) frame(encoded []byte) []byte {
	w.deflated.Reset()
	w.deflater.Reset(&w.deflated)
	_, _ = w.deflater.Write(encoded) // A buffer never fails.
	_ = w.deflater.Close()
	return frameOf(w.deflated.Bytes())
}

// append durably adds an encoded chunk.
func (w *changesWriter) append(encoded []byte) error {
	chunk, err := trail.DecodeChunk(encoded)
	if err != nil {
		return err
	}
	if chunk.After != w.last.Token {
		return fmt.Errorf("the node sent the changes after %s, and not after %s", chunk.After, w.last.Token)
	}
	n, err := w.file.Write(w.frame(encoded))
	w.sizeBytes += int64(n)
	if err := cmp.Or(err, w.file.Sync()); err != nil {
		return err
	}
	if !chunk.Last().More {
		w.last, w.wholeBytes = *chunk.Last(), w.sizeBytes
	}
	return nil
}

// dropTail removes what follows the last whole change.
func (w *changesWriter) dropTail() error {
	w.sizeBytes = w.wholeBytes
	return cmp.Or(w.file.Truncate(w.wholeBytes), w.file.Sync())
}

// replaceFile durably gives a file its whole content, or leaves it as it was.
func replaceFile(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := os.RemoveAll(filepath.Join(dir, unfinishedFile)); err != nil {
		return err
	}
	_, err := writeFile(dir, unfinishedFile, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(dir, unfinishedFile), path), syncDir(dir))
}
