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
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// A file of changes is a run of frames:
//
//	payload's length (4 bytes) | payload's CRC (4) | CRC of those (4) | payload
//
// A payload is a trail.Chunk, deflated. The first holds only a Tick, which says where the file begins.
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

// framer makes frames of encoded chunks.
type framer struct {
	deflater *flate.Writer
	deflated bytes.Buffer
}

func newFramer() *framer {
	deflater, _ := flate.NewWriter(nil, flate.BestSpeed) // The level is a valid one.
	return &framer{deflater: deflater}
}

func (f *framer) frame(encoded []byte) []byte {
	f.deflated.Reset()
	f.deflater.Reset(&f.deflated)
	_, _ = f.deflater.Write(encoded) // A buffer never fails.
	_ = f.deflater.Close()
	return frameOf(f.deflated.Bytes())
}

// fileEnd is how a file of changes ends.
type fileEnd struct {
	// last is its last whole change, which ends at wholeBytes.
	last       *trail.Change
	wholeBytes int64
	// flaw is set if a frame after that could not be read. A crash leaves one only past what the backup had reached.
	flaw   error
	flawAt int64
}

// read visits a file's chunks up to any flaw, including those of a last change that is not whole.
func (f changesFile) read(visit func(*trail.Chunk) error) (end fileEnd, _ error) {
	file, err := os.Open(f.path)
	if err != nil {
		return end, err
	}
	defer file.Close()
	offset, err := file.Seek(f.startBytes, io.SeekStart)
	if err != nil {
		return end, err
	}
	frames := bufio.NewReader(file)
	for {
		payload, err := readFrame(frames)
		switch {
		case errors.Is(err, io.EOF):
			return end, nil
		case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, errChecksum):
			end.flaw, end.flawAt = fmt.Errorf("%s is damaged at byte %d: %w", f.path, offset, err), offset
			return end, nil
		case err != nil:
			return end, err
		}
		chunk, err := inflate(payload)
		if err != nil {
			return end, fmt.Errorf("%s cannot be decoded at byte %d: %w", f.path, offset, err)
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

var errChecksum = errors.New("a checksum is wrong")

func isFrameHeader(header []byte) bool {
	return crc32.Checksum(header[:8], castagnoli) == binary.BigEndian.Uint32(header[8:]) && binary.BigEndian.Uint32(header) <= maxChunkMessage
}

// readFrame returns the next payload, or io.EOF if there is no byte left.
func readFrame(r io.Reader) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	if !isFrameHeader(header[:]) {
		return nil, errChecksum
	}
	payload := make([]byte, binary.BigEndian.Uint32(header[:]))
	switch _, err := io.ReadFull(r, payload); {
	case errors.Is(err, io.EOF):
		return nil, io.ErrUnexpectedEOF
	case err != nil:
		return nil, err
	case crc32.Checksum(payload, castagnoli) != binary.BigEndian.Uint32(header[4:]):
		return nil, errChecksum
	}
	return payload, nil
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
	*framer
	dir  string
	file *os.File
	// The file begins after first. Its last whole change is last, which ends at wholeBytes.
	first, last           trail.Change
	wholeBytes, sizeBytes int64
	// unsure is set while the file may go on past sizeBytes, with frames that an earlier run never noted as durable.
	unsure bool
	// lastHeld is then the token of the last whole change that the file has.
	lastHeld string
}

func newChangesWriter(dir string) *changesWriter {
	return &changesWriter{framer: newFramer(), dir: dir}
}

// open goes on after the change that the backup had reached, or from the file's start if that is later.
//
// Any frames after that may have met a sync that failed. Linux then reads them from its cache as if they were sound,
// and no later sync writes them. So they are fetched again. They stay until then, since the cluster may be gone.
func (w *changesWriter) open(path string, reached progress) error {
	var first *trail.Change
	end, err := changesFile{path: path}.read(func(c *trail.Chunk) error {
		if first != nil && token.RevisionOf(c.After) >= reached.revision() {
			return errReached
		}
		first = cmp.Or(first, &c.Changes[0])
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errReached):
		return err
	case end.last == nil:
		return cmp.Or(end.flaw, fmt.Errorf("%s is damaged: it is empty", path))
	case end.last.Revision() < reached.revision():
		return fmt.Errorf("%w; keep the directory, and follow into a new one", reached.shortfall(end.last, end.flaw))
	}
	if w.unsure = err != nil || end.flaw != nil; w.unsure {
		rest, err := changesFile{path: path, startBytes: end.wholeBytes}.read(func(*trail.Chunk) error { return nil })
		if err != nil {
			return err
		}
		w.lastHeld = cmp.Or(rest.last, end.last).Token
	}
	if w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return err
	}
	w.first, w.last, w.wholeBytes, w.sizeBytes = *first, *end.last, end.wholeBytes, end.wholeBytes
	return w.note()
}

func (w *changesWriter) dropUnsure() error {
	if !w.unsure {
		return nil
	}
	return w.commit()
}

// begin starts a file for the changes after one. Whatever was appended to the file before must have been committed.
func (w *changesWriter) begin(after trail.Change) error {
	if err := w.dropUnsure(); err != nil {
		return err
	}
	start := trail.Chunk{After: after.Token, Changes: []trail.Change{{Token: after.Token, Time: after.Time, Kind: change.Tick}}}
	path := filepath.Join(w.dir, changesName(after.Revision()))
	if err := replaceFile(path, w.frame(start.Encode())); err != nil {
		return err
	}
	w.close()
	return w.open(path, progress{})
}

// close loses nothing that has been committed.
func (w *changesWriter) close() { _ = w.file.Close() }

// append adds an encoded chunk.
func (w *changesWriter) append(encoded []byte) error {
	chunk, err := trail.DecodeChunk(encoded)
	if err != nil {
		return err
	}
	if chunk.After != w.last.Token {
		return fmt.Errorf("the node sent the changes after %s, and not after %s", chunk.After, w.last.Token)
	}
	if err := w.dropUnsure(); err != nil {
		return err
	}
	n, err := w.file.Write(w.frame(encoded))
	w.sizeBytes += int64(n)
	if err != nil {
		return err
	}
	if !chunk.Last().More {
		w.last, w.wholeBytes = *chunk.Last(), w.sizeBytes
	}
	return nil
}

// commit removes what follows the last whole change, makes the rest durable, and only then notes how far that is.
func (w *changesWriter) commit() error {
	// A file that has been replaced lacks what was appended since. To follow on would tell the cluster that it has a backup.
	if named, err := os.Stat(w.file.Name()); errors.Is(err, os.ErrNotExist) || (err == nil && named.Size() < w.wholeBytes) {
		return fmt.Errorf("%s has been removed, replaced or cut short; keep what is left, and follow into a new directory", w.file.Name())
	}
	w.sizeBytes, w.unsure = w.wholeBytes, false
	if err := cmp.Or(w.file.Truncate(w.wholeBytes), w.file.Sync()); err != nil {
		return err
	}
	return w.note()
}

func (w *changesWriter) note() error {
	return progress{Token: w.last.Token, Time: w.last.Time.UTC()}.save(w.dir)
}
