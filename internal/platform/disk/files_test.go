package disk

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
)

// tableCounter counts the tables that are open for reading.
type tableCounter struct {
	vfs.FS
	open *atomic.Int64
}

type countedTable struct {
	vfs.File
	open *atomic.Int64
}

func (fs tableCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	fs.open.Add(1)
	return countedTable{file, fs.open}, nil
}

func (f countedTable) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestADatabaseKeepsOnlyAShareOfTheProcesssFilesOpen(t *testing.T) {
	const allowed = 600
	var usual syscall.Rlimit
	must.Do(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must.Do(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: allowed, Max: usual.Max}))
	defer func() { must.Do(syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()
	fs := tableCounter{vfs.NewMem(), new(atomic.Int64)}
	options := &pebble.Options{DisableAutomaticCompactions: true, L0StopWritesThreshold: 1 << 20}
	NewGuard().Watch(options, fs, slog.New(slog.DiscardHandler))
	db := must.Get(Open("db", options))
	defer db.Close()
	for i := range allowed {
		key := []byte{byte(i >> 8), byte(i)}
		must.Do(db.Set(key, nil, pebble.NoSync))
		must.Do(db.Flush())
		_, held, err := db.Get(key)
		must.Do(err)
		must.Do(held.Close())
	}
	if open := fs.open.Load(); open > allowed/2 {
		t.Errorf("%d tables are open, of the %d files that the process may have", open, allowed)
	}
}
