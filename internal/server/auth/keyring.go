package auth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// DefaultName is the name of the key that is given directly, not in a file.
	DefaultName = "default"

	maxFileBytes = 1 << 20
	pollInterval = 500 * time.Millisecond
)

// Keyring holds the keys that a node accepts. It is safe for concurrent use.
type Keyring struct {
	secret string
	path   string
	// loaded is the file's text at the start; Run tracks it from there.
	loaded string
	table  atomic.Pointer[table]
}

// NewKeyring accepts secret as a read-write key, and the keys in the file at path. One may be empty.
//
// Each line of the file is "NAME read-only SECRET" or "NAME read-write SECRET". Blank lines and lines
// that start with # are ignored.
func NewKeyring(secret, path string) (*Keyring, error) {
	r := &Keyring{secret: strings.TrimSpace(secret), path: path}
	var err error
	if path != "" {
		if r.loaded, err = readFile(path); err != nil {
			return nil, err
		}
	}
	if err := r.load(r.loaded); err != nil {
		return nil, err
	}
	if len(r.table.Load().keys) == 0 {
		return nil, errors.New("no client key is set, so no client could connect: give a key, or a key file with at least one")
	}
	return r, nil
}

// Run follows changes to the key file until ctx ends. A change takes effect once two reads in a row agree,
// so that a half-written file does not. While the file is unreadable or invalid, the last good keys stay.
func (r *Keyring) Run(ctx context.Context, log *slog.Logger) {
	if r.path == "" {
		return
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	tried, previous, readable := r.loaded, r.loaded, true
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		text, err := readFile(r.path)
		if err != nil && readable {
			log.Error("keeping the previous client keys", "error", err)
		}
		if readable = err == nil; !readable {
			continue
		}
		if text == previous && text != tried {
			tried = text
			if err := r.load(text); err != nil {
				log.Error("keeping the previous client keys", "error", err)
			} else {
				log.Info("reloaded the client keys", "count", len(r.table.Load().keys))
			}
		}
		previous = text
	}
}

func readFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", fmt.Errorf("read the key file: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return "", fmt.Errorf("read the key file: %w", err)
	}
	if len(text) > maxFileBytes {
		return "", fmt.Errorf("the key file %s is larger than the limit of %d bytes", path, maxFileBytes)
	}
	return string(text), nil
}

// load replaces the keys. Its errors quote nothing from the file, where any word may be a secret.
func (r *Keyring) load(text string) error {
	next, names := newTable(), map[string]bool{}
	if r.secret != "" {
		next.add(&Key{Name: DefaultName, secret: r.secret})
		names[DefaultName] = true
	}
	for i, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		var problem string
		switch {
		case len(fields) != 3 || (fields[1] != "read-only" && fields[1] != "read-write"):
			problem = `expected "NAME read-only SECRET" or "NAME read-write SECRET"`
		case names[fields[0]]:
			problem = "another key has the same name"
		case next.find(fields[2]) != nil:
			problem = "another key has the same secret"
		default:
			next.add(&Key{Name: fields[0], ReadOnly: fields[1] == "read-only", secret: fields[2]})
			names[fields[0]] = true
			continue
		}
		return fmt.Errorf("key file %s, line %d: %s", r.path, i+1, problem)
	}
	r.table.Store(next)
	return nil
}
