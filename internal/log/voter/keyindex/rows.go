package keyindex

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/token"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	// A block is a checksum, a count and about 42 rows. It is small because each write ends its last block early.
	blockBytes       = 1 << 10
	blockHeaderBytes = checksumBytes + 1
	maxRowBytes      = len(Row{}.Key) + len(Row{}.Digest) + 2*binary.MaxVarintLen64 + 2*binary.MaxVarintLen32

	// A file of rows is ended at this size or age. Its space is freed a day after that.
	rowFileBlocks = 128 << 20 / blockBytes
	rowFileAge    = time.Hour
)

// Row is a key, and what its record was.
type Row struct {
	_      struct{} `cbor:",toarray"`
	Key    change.IdempotencyKey
	Digest [8]byte
	Stamp  token.Stamp
	Result uint32
	// Uptime is the log's at that record. It is stored in whole seconds, rounded up.
	Uptime time.Duration
}

func (r *Row) seconds() int64 { return int64((r.Uptime + time.Second - 1) / time.Second) }

// appendRow encodes a row's numbers as differences from the row before it in its block.
func appendRow(b []byte, r, before *Row) []byte {
	b = append(append(b, r.Key[:]...), r.Digest[:]...)
	b = binary.AppendVarint(b, int64(r.Stamp.Revision-before.Stamp.Revision))
	b = binary.AppendUvarint(b, uint64(r.Stamp.Epoch^before.Stamp.Epoch))
	b = binary.AppendUvarint(b, uint64(r.Result))
	return binary.AppendVarint(b, r.seconds()-before.seconds())
}

// fillBlock encodes as many rows as fit, and returns how many that is.
func fillBlock(block []byte, rows []Row) (count int) {
	var encoded [maxRowBytes]byte
	free, before := block[blockHeaderBytes:], new(Row)
	for ; count < len(rows); count++ {
		row := appendRow(encoded[:0], &rows[count], before)
		if len(row) > len(free) {
			break
		}
		free, before = free[copy(free, row):], &rows[count]
	}
	clear(free)
	block[checksumBytes] = byte(count)
	return count
}

// decodeBlock visits the rows of a block whose checksum has been verified.
func decodeBlock(block []byte, visit func(Row)) error {
	var r Row
	rest := block[blockHeaderBytes:]
	for range block[checksumBytes] {
		rest = rest[copy(r.Key[:], rest):]
		rest = rest[copy(r.Digest[:], rest):]
		var numbers [4]uint64
		for i := range numbers {
			var size int
			if numbers[i], size = binary.Uvarint(rest); size <= 0 {
				return fmt.Errorf("%w: an idempotency key is cut short", disk.ErrCorrupt)
			}
			rest = rest[size:]
		}
		r.Stamp.Revision += tuple.Revision(unzigzag(numbers[0]))
		r.Stamp.Epoch ^= token.EpochID(numbers[1])
		r.Result = uint32(numbers[2])
		r.Uptime += time.Duration(unzigzag(numbers[3])) * time.Second
		visit(r)
	}
	return nil
}

// unzigzag turns what Uvarint reads into what Varint would have.
func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

// rowFile describes a file of rows. Blocks are numbered across all such files, and this one has those from First up to End.
// Whatever follows them was written before a crash, and does not count.
type rowFile struct {
	_          struct{} `cbor:",toarray"`
	Number     uint64
	First, End uint64
	// Newest is the greatest Uptime among its rows.
	Newest time.Duration
}

func (f rowFile) name() string { return fileName(f.Number, rowsSuffix) }

func (f rowFile) sizeBytes() int64 { return int64(f.End-f.First) * blockBytes }

func (f rowFile) hasExpired(uptime time.Duration) bool { return hasExpired(f.Newest, uptime) }

// hasExpired allows for the rounding of a row's Uptime.
func hasExpired(newest, uptime time.Duration) bool {
	return uptime-newest >= sequence.KeyAge+time.Second
}

// readRows visits the rows in some of a file's blocks.
func (d *folder) readRows(f rowFile, first, end uint64, visit func(block uint64, r Row)) error {
	file, err := d.fs.Open(d.path(f.name()))
	if err != nil {
		return err
	}
	buffer := chunks.Get().(*chunk)
	defer chunks.Put(buffer)
	for block := first; block < end && err == nil; {
		blocks := buffer[:min((end-block)*blockBytes, chunkBytes)]
		err = d.readChecked(file, f.Number, block-f.First, blockBytes, blocks)
		for ; len(blocks) > 0 && err == nil; block, blocks = block+1, blocks[blockBytes:] {
			err = decodeBlock(blocks[:blockBytes], func(r Row) { visit(block, r) })
		}
	}
	return errors.Join(err, file.Close())
}

// rowWriter appends to the newest file of rows.
type rowWriter struct {
	rowFile
	file     vfs.File
	buffered *bufio.Writer
	block    [blockBytes]byte
	// began is the log's uptime when the file was made.
	began time.Duration
}

func (d *folder) createRows(number, first uint64, uptime time.Duration) (*rowWriter, error) {
	w := &rowWriter{rowFile: rowFile{Number: number, First: first, End: first}, began: uptime}
	file, err := d.create(w.name(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	w.file, w.buffered = file, bufio.NewWriterSize(file, chunkBytes)
	return w, nil
}

func (w *rowWriter) isFull(uptime time.Duration) bool {
	return w.End-w.First >= rowFileBlocks || uptime-w.began >= rowFileAge
}

// appendRows makes rows durable, and says which block each is in.
func (d *folder) appendRows(w *rowWriter, rows []Row, placed func(block uint64, r *Row)) error {
	for ; len(rows) > 0; w.End++ {
		count := fillBlock(w.block[:], rows)
		d.setChecksum(w.block[:], w.Number, w.End-w.First)
		if _, err := w.buffered.Write(w.block[:]); err != nil {
			return err
		}
		for i := range rows[:count] {
			w.Newest = max(w.Newest, rows[i].Uptime)
			placed(w.End, &rows[i])
		}
		rows = rows[count:]
		d.rest()
	}
	if err := w.buffered.Flush(); err != nil {
		return err
	}
	return w.file.SyncData()
}
