package storefault

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/row"
	"quillhouse.example/pemba/internal/storage/segment"
	"quillhouse.example/pemba/internal/storage/store"
)

// In format 1 a row's key ends with maxVersion less its revision or, if it was imported, with its import's tag.
const (
	versionBytes = 6
	maxVersion   = 1<<(8*versionBytes) - 1
	// What each taggedEvery'th revision added is stored as if it had been imported.
	taggedEvery = 3
)

// Downgrade rewrites a stopped node's store in format 1, with its history, so that the node migrates it when it starts.
// The shares that it had staged are lost. Directories that the old release itself wrote are for the upgrade test in e2e.
func Downgrade(ctx context.Context, fs vfs.FS, dir string) error {
	dir = fs.PathJoin(dir, "store")
	rows, err := readRows(ctx, fs, dir)
	if err != nil {
		return err
	}
	db, err := openPebble(fs, dir)
	if err != nil {
		return err
	}
	b := db.NewBatch()
	err = errors.Join(
		b.Set([]byte("Aformat"), []byte{1}, nil), b.Delete([]byte("Alayers"), nil), b.Delete([]byte("Adelta"), nil),
		b.DeleteRange([]byte("H"), []byte("I"), nil), b.DeleteRange([]byte("r"), []byte("y"), nil),
	)
	for at, value := range rows {
		err = errors.Join(err, setOldRow(b, at, value))
	}
	if err == nil {
		err = b.Commit(pebble.Sync)
	}
	err = errors.Join(err, b.Close(), db.Close())
	for _, name := range []string{"segments", "delta", "seal"} { // The seal lists journals that are now gone.
		err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
	}
	return err
}

// version names one state of one row.
type version struct {
	position string
	revision uint64
}

// readRows returns every version of every row, from what the store would send to another node. A deletion has no value.
func readRows(ctx context.Context, fs vfs.FS, dir string) (map[version]string, error) {
	const historyFrame, segmentFrame = 0, 2
	s, err := store.Open(store.Config{FS: fs, Dir: dir, ColumnBlocks: true})
	if err != nil {
		return nil, err
	}
	sent, cluster := map[byte][]byte{}, s.Checkpoint().Cluster
	_, err = s.Export(ctx, ident.AllSlots(), func(frame []byte) error {
		sent[frame[1]] = append(sent[frame[1]], frame[2:]...)
		return nil
	})
	if err := errors.Join(err, s.Close()); err != nil {
		return nil, err
	}
	rows := map[version]string{}
	// The history is newest first, and has no row for a deletion that ended a row's last version.
	for history := sent[historyFrame]; len(history) > 0; {
		var key, value []byte
		key, history, _ = row.Cut(history)
		value, history, _ = row.Cut(history)
		until, n := binary.Uvarint(value)
		position := string(key[1 : len(key)-versionBytes])
		if _, replaced := rows[version{position, until}]; !replaced {
			rows[version{position, until}] = ""
		}
		rows[version{position, maxVersion - binary.BigEndian.Uint64(key[len(key)-8:])&maxVersion}] = string(value[n:])
	}
	present, err := segment.Open(vfs.NewMemFile(sent[segmentFrame]), int64(len(sent[segmentFrame])), &cluster)
	if err != nil {
		return nil, err
	}
	defer present.Release()
	var c segment.Cursor
	c.Reset(present)
	for valid := c.Seek([]byte{byte(row.ByResource)}); valid; valid = c.Next() {
		rows[version{string(c.Position()), uint64(c.Revision())}] = string(c.Value())
	}
	return rows, c.Err()
}

func setOldRow(b *pebble.Batch, at version, value string) (err error) {
	number := maxVersion - at.revision
	if at.revision%taggedEvery == 0 && value != "" {
		number = at.revision / taggedEvery
		err = b.Set(binary.BigEndian.AppendUint64([]byte("I"), number), binary.AppendUvarint(nil, at.revision), nil)
	}
	key := append([]byte(at.position), binary.BigEndian.AppendUint64(nil, number)[8-versionBytes:]...)
	return errors.Join(err, b.Set(key, []byte(value), nil))
}

func prefixLen(key []byte) int {
	if len(key) > 0 && key[0] >= byte(row.ByResource) {
		return row.AnchorLen(key)
	}
	return len(key)
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(fs vfs.FS, dir string) (*pebble.DB, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "pemba.anchors.1", prefixLen
	options := &pebble.Options{FS: fs, Comparer: &comparer, Logger: quiet{pebble.DefaultLogger}}
	options.Experimental.EnableColumnarBlocks = func() bool { return true } // See store.Config.ColumnBlocks.
	return pebble.Open(fs.PathJoin(dir, "tuples"), options)
}
