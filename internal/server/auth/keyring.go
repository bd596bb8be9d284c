package auth

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// DefaultName is the name of the key that is given directly, not in a file.
	DefaultName = "default"

	pollInterval = 500 * time.Millisecond
	// describedErrors bounds how many of a file's errors are spelt out.
	describedErrors = 3
)

// Keyring holds the keys that a node accepts. It is safe for concurrent use.
type Keyring struct {
	secret string
	path   string
	// first is the file at the start; Run tracks it from there.
	first  keyFile
	table  atomic.Pointer[table]
	errors atomic.Pointer[FileErrors]
}

// FileErrors is what is wrong with the key file. It quotes nothing from the file, where any word may be a secret.
type FileErrors struct {
	// Count is the number of bad lines, plus one if the file cannot be read.
	Count int
	// Summary describes the first few, and is empty if there are none.
	Summary string
}

func (e *FileErrors) add(description string) {
	switch e.Count++; {
	case e.Count == 1:
		e.Summary = description
	case e.Count <= describedErrors:
		e.Summary += "; " + description
	case e.Count == describedErrors+1:
		e.Summary += "; and more"
	}
}

// NewKeyring accepts secret as a read-write key, and the keys in the file at path. One may be empty.
// It fails on any error in the file.
//
// Each line of the file is "NAME read-only SECRET" or "NAME read-write SECRET". Blank lines and lines
// that start with # are ignored.
func NewKeyring(secret, path string) (*Keyring, error) {
	r := &Keyring{secret: strings.TrimSpace(secret), path: path}
	if path != "" {
		r.first = r.first.reread(path)
	}
	switch keys, bad := r.load(r.first); {
	case bad.Count > 0:
		return nil, errors.New(bad.Summary)
	case keys == 0:
		return nil, errors.New("no client key is set, so no client could connect: give a key, or a key file with at least one")
	}
	return r, nil
}

// FileErrors returns what is wrong with the key file now.
func (r *Keyring) FileErrors() FileErrors { return *r.errors.Load() }

// Run follows changes to the key file until ctx ends. A change takes effect once two reads in a row agree,
// so that a half-written file does not. A key is valid only while a good line is known to give it, so
// no mistake elsewhere in the file can keep a removed key alive.
func (r *Keyring) Run(ctx context.Context, log *slog.Logger) {
	if r.path == "" {
		return
	}
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	applied, previous := r.first, r.first
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		file := previous.reread(r.path)
		if file.equal(previous) && !file.equal(applied) {
			applied = file
			if keys, bad := r.load(file); bad.Count > 0 {
				log.Error("the key file has errors, and only its good lines count", "keys", keys, "error", bad.Summary)
			} else {
				log.Info("reloaded the client keys", "count", keys)
			}
		}
		previous = file
	}
}

// load replaces the keys with those of the file's good lines.
func (r *Keyring) load(file keyFile) (keys int, bad FileErrors) {
	next, names := newTable(), map[string]bool{}
	if r.secret != "" {
		next.add(&Key{Name: DefaultName, secret: r.secret})
		names[DefaultName] = true
	}
	if file.failure != "" {
		bad.add(file.failure)
	}
	for i, line := range file.lines() {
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
		bad.add(fmt.Sprintf("key file %s, line %d: %s", r.path, i+1, problem))
	}
	r.table.Store(next)
	r.errors.Store(&bad)
	return len(next.keys), bad
}
