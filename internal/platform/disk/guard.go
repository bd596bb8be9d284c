// Package disk lets a process that uses Pebble stop cleanly when its disk is full, failing or corrupt.
package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrCorrupt marks damage that is found in stored data.
var ErrCorrupt = errors.New("corrupt data")

// IsCorrupt reports whether an error means that stored data is damaged, so that opening it again will not help.
func IsCorrupt(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

// Guard remembers the first error of one database's disk. There is no recovery from one but to open it again.
type Guard struct {
	first    atomic.Pointer[error]
	happened chan struct{}
}

// NewGuard returns a guard that has seen no error.
func NewGuard() *Guard { return &Guard{happened: make(chan struct{})} }

// Watch makes a database with these options report its errors to the guard, rather than end the process.
// Its writes may then fail silently, so the result of each must pass through Check.
func (g *Guard) Watch(o *pebble.Options, fs vfs.FS, logger *slog.Logger) {
	o.FS, o.Logger = &freezingFS{FS: fs, guard: g}, pebbleLogger{logger, g}
	o.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) { g.record(info.Details) },
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				g.record(err)
			}
		},
	}
}

// Failed is closed once there has been an error.
func (g *Guard) Failed() <-chan struct{} { return g.happened }

// Err returns the first error, or nil.
func (g *Guard) Err() error {
	if err := g.first.Load(); err != nil {
		return *err
	}
	return nil
}

// Check records err, if it is the first, and returns the first.
func (g *Guard) Check(err error) error {
	if err != nil {
		g.record(err)
	}
	return g.Err()
}

func (g *Guard) record(cause error) {
	err := fmt.Errorf("the disk is full, failing or corrupt: %w", cause)
	if errors.Is(cause, syscall.EMFILE) {
		err = fmt.Errorf("the limit on open files is too low for this much data; raise it with ulimit -n or LimitNOFILE: %w", cause)
	}
	if g.first.CompareAndSwap(nil, &err) {
		close(g.happened)
	}
}

// attempt makes a change to the disk unless an earlier one has failed, and reports whether it was made.
func (g *Guard) attempt(change func() error) bool {
	return g.Err() == nil && g.Check(change()) == nil
}

type pebbleLogger struct {
	log   *slog.Logger
	guard *Guard
}

func (l pebbleLogger) Infof(format string, args ...any) {
	l.log.Debug("pebble", "detail", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Warn("pebble", "detail", fmt.Sprintf(format, args...))
}

// Fatalf returns, unlike Pebble's own, but with the disk frozen and every call failing.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.guard.record(fmt.Errorf(format, args...))
}
