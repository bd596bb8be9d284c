package keyindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dchest/siphash"

	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	rowsSuffix  = ".rows"
	tableSuffix = ".table"

	checksumBytes = crc32.Size
	// chunkBytes is how much is read or written at once in a pass over a file.
	chunkBytes = 128 << 10

	workTime, restTime = 500 * time.Microsecond, 100 * time.Microsecond
)

type chunk [chunkBytes]byte

var (
	chunks     = sync.Pool{New: func() any { return new(chunk) }}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func fileName(number uint64, suffix string) string { return fmt.Sprintf("%06d%s", number, suffix) }

// isDataFile tells the files of rows and the tables from whatever else is in a folder.
func isDataFile(name string) bool {
	return strings.HasSuffix(name, rowsSuffix) || strings.HasSuffix(name, tableSuffix)
}

// folder reads and writes the files of one index. They consist of units, which are blocks or pages.
// A unit begins with a checksum that also covers its place, so a sound unit in the wrong place or folder is damage too.
type folder struct {
	fs  vfs.FS
	dir string
	// secret is the index's own random number. It keys the checksums and the hashes.
	secret uint64
	// workingSince is when the goroutine that writes last rested.
	workingSince time.Time
	// isUnhurried, unless it is nil, reports whether that may take its time.
	isUnhurried func() bool
}

// rest is called between the short steps of writing. A voter mostly has one processor, which looks at its sockets only
// when nothing else can run, so commits would otherwise wait for 10 ms at a time. If there is time, it also
// leaves most of its core to any node that shares the machine.
func (d *folder) rest() {
	switch worked := time.Since(d.workingSince); {
	case worked >= disk.SpreadSlice && d.isUnhurried != nil && d.isUnhurried():
		time.Sleep(disk.SpreadRest)
	case worked >= workTime:
		time.Sleep(restTime)
	default:
		return
	}
	d.workingSince = time.Now()
}

func (d *folder) path(name string) string { return d.fs.PathJoin(d.dir, name) }

func (d *folder) create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.fs.Create(d.path(name), category)
	if err != nil {
		return nil, err
	}
	return disk.Trickle(file), nil
}

// checkSize finds a file that is lost or cut short.
func (d *folder) checkSize(name string, sizeBytes int64) error {
	info, err := d.fs.Stat(d.path(name))
	if errors.Is(err, fs.ErrNotExist) || (err == nil && info.Size() < sizeBytes) {
		return fmt.Errorf("%w: %s is lost or cut short", disk.ErrCorrupt, name)
	}
	return err
}

func (d *folder) checksum(unit []byte, fileNumber, place uint64) uint32 {
	return crc32.Update(uint32(siphash.Hash(d.secret^fileNumber, place, nil)), castagnoli, unit[checksumBytes:])
}

func (d *folder) setChecksum(unit []byte, fileNumber, place uint64) {
	binary.LittleEndian.PutUint32(unit, d.checksum(unit, fileNumber, place))
}

// readChecked fills a buffer with the units of a file from a place on.
func (d *folder) readChecked(file vfs.File, fileNumber, place uint64, unitBytes int, buffer []byte) error {
	if n, err := file.ReadAt(buffer, int64(place)*int64(unitBytes)); n < len(buffer) {
		if err == nil || errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: file %d of the idempotency keys is cut short", disk.ErrCorrupt, fileNumber)
		}
		return err
	}
	for ; len(buffer) > 0; buffer, place = buffer[unitBytes:], place+1 {
		if binary.LittleEndian.Uint32(buffer) != d.checksum(buffer[:unitBytes], fileNumber, place) {
			return fmt.Errorf("%w: file %d of the idempotency keys has a wrong checksum at byte %d", disk.ErrCorrupt, fileNumber, place*uint64(unitBytes))
		}
	}
	return nil
}
