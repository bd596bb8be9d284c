package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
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

	// changesFileBytes is where a file of changes is ended, as it also is after a quarter of Keep.
	changesFileBytes = 16 << 20
	// A file that is written whole at each commit is ended once it has passed both of these. So a quiet cluster costs
	// little at each commit, and a busy one makes a file only every eight seconds.
	rewrittenBytes, rewrittenCommits = 32 << 10, 16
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
	file, err := f.in.open(f.path)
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
	in        Storage
	dir, name string
	now       func() time.Time
	// file is the named one or, if that cannot be appended to, a temporary copy from which each commit replaces it.
	file    *os.File
	commits int
	// The file begins after first. Its last whole change is last, which ends at wholeBytes.
	first, last           trail.Change
	wholeBytes, sizeBytes int64
	ahead                 ahead
	markedAfter           tuple.Revision
}

func newChangesWriter(in Storage, dir string) *changesWriter {
	return &changesWriter{framer: newFramer(), in: in, dir: dir, now: time.Now}
}

// open goes on after the file's last whole change, so whatever a restore could use is kept.
//
// The frames after the change that the backup had reached may have met a sync that failed. Linux then reads them from
// its cache as if they were sound, and no later sync writes them. So such a file is first replaced by a copy.
func (w *changesWriter) open(path string, reached progress) error {
	w.name, w.commits = filepath.Base(path), 0
	first, end, err := w.readEnds(path, reached)
	if err == nil && w.in.canAppend() && end.last.Revision() > max(reached.revision(), first.Revision()) {
		err = w.readWhole(path, end, func(content io.Reader) error { return w.in.replaceFile(w.dir, w.name, content) })
		if err == nil {
			first, end, err = w.readEnds(path, reached) // The cache may have dropped some frames meanwhile.
		}
	}
	switch {
	case err != nil:
	case w.in.canAppend():
		w.file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	default:
		err = w.readWhole(path, end, w.copyToTemporary)
	}
	if err != nil {
		return err
	}
	w.first, w.last, w.wholeBytes = *first, *end.last, end.wholeBytes
	return w.commit()
}

// takeOver is open for a bucket, where a write of the last follower may still be on its way. That write would lengthen
// the last file, or begin one after its last change or after a newer base. So this gives the file a new version, and
// takes the next name, before it adds anything.
func (w *changesWriter) takeOver(path string, reached progress, newestBase trail.Change) error {
	_, end, err := w.readEnds(path, reached)
	if err != nil {
		return err
	}
	err = w.readWhole(path, end, func(content io.Reader) error {
		first, err := readFrame(content)
		if err != nil {
			return err
		}
		return w.in.replaceFile(w.dir, filepath.Base(path), io.MultiReader(bytes.NewReader(salted(first)), content))
	})
	switch {
	case err != nil:
		return err
	case newestBase.Revision() > end.last.Revision(): // The last follower had found a gap.
		return w.begin(newestBase)
	}
	return w.begin(*end.last)
}

// salted returns a frame that is like no other. Nothing reads what follows a payload's deflated data.
func salted(payload []byte) []byte { return frameOf(append(payload, rand.Text()...)) }

// readWhole passes on a file as far as its last whole change.
func (w *changesWriter) readWhole(path string, end fileEnd, use func(io.Reader) error) error {
	file, err := w.in.open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(io.LimitReader(file, end.wholeBytes))
}

func (w *changesWriter) copyToTemporary(content io.Reader) (err error) {
	if w.file, err = os.CreateTemp("", "pemba-changes-"); err != nil {
		return err
	}
	if err := os.Remove(w.file.Name()); err != nil { // So it goes with the process.
		return err
	}
	_, err = io.Copy(w.file, content)
	return err
}

func (w *changesWriter) isFull() bool {
	return w.sizeBytes >= changesFileBytes || (!w.in.canAppend() && w.sizeBytes >= rewrittenBytes && w.commits >= rewrittenCommits)
}

// readEnds returns a file's first change and its end. It refuses a file that ends before what the backup had reached.
func (w *changesWriter) readEnds(path string, reached progress) (first *trail.Change, _ fileEnd, _ error) {
	end, err := changesFile{in: w.in, path: path}.read(func(c *trail.Chunk) error {
		first = cmp.Or(first, &c.Changes[0])
		return nil
	})
	switch {
	case err != nil:
	case end.last == nil:
		err = cmp.Or(end.flaw, fmt.Errorf("%s is damaged: it is empty", path))
	case end.last.Revision() < reached.revision():
		err = fmt.Errorf("%w; keep the directory, and follow into a new one", reached.shortfall(end.last, end.flaw))
	}
	return first, end, err
}

// begin starts a file for the changes after one. Whatever was appended to the file before must have been committed.
func (w *changesWriter) begin(after trail.Change) error {
	start := trail.Chunk{After: after.Token, Changes: []trail.Change{{Token: after.Token, Time: after.Time, Kind: change.Tick}}}
	name := changesName(after.Revision())
	frame := w.frame(start.Encode())
	if w.in.Bucket != nil { // The file may replace one that was begun alike.
		frame = salted(frame[frameHeaderBytes:])
	}
	if err := w.in.replaceFile(w.dir, name, bytes.NewReader(frame)); err != nil {
		return err
	}
	w.close()
	return w.open(join(w.dir, name), progress{})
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
	w.sizeBytes, w.commits = w.wholeBytes, w.commits+1
	if err := w.makeDurable(); err != nil {
		return err
	}
	if isInFuture(&w.last, w.now()) {
		w.ahead = ahead{w.last.Token, w.last.Time.UTC()}
	}
	return progress{Token: w.last.Token, Time: w.last.Time.UTC(), Ahead: w.ahead, MarkedAfter: w.markedAfter}.save(w.in, w.dir)
}

func (w *changesWriter) makeDurable() error {
	if !w.in.canAppend() {
		_, err := w.file.Seek(w.wholeBytes, io.SeekStart) // What follows is written over.
		return cmp.Or(err, w.in.replaceFile(w.dir, w.name, io.NewSectionReader(w.file, 0, w.wholeBytes)))
	}
	// A file that has been replaced lacks what was appended since. To follow on would tell the cluster that it has a backup.
	if named, err := os.Stat(w.file.Name()); errors.Is(err, os.ErrNotExist) || (err == nil && named.Size() < w.wholeBytes) {
		return fmt.Errorf("%s has been removed, replaced or cut short; keep what is left, and follow into a new directory", w.file.Name())
	}
	return cmp.Or(w.file.Truncate(w.wholeBytes), w.file.Sync())
}
