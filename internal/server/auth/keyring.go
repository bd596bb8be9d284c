package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/platform/pace"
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
	first keyFile
	// accounts holds that of each name that the file has given. Only load uses it.
	accounts map[string]*pace.Account
	table    atomic.Pointer[table]
	errors   atomic.Pointer[FileErrors]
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
// Each line of the file is "NAME ACCESS SECRET". Blank lines and lines that start with # are ignored.
// A name may have several lines, so that its secret can be replaced.
func NewKeyring(secret, path string) (*Keyring, error) {
	r := &Keyring{secret: strings.TrimSpace(secret), path: path, accounts: map[string]*pace.Account{}}
	r.table.Store(newTable())
	if path != "" {
		r.first = r.first.reread(path)
	}
	if _, bad := r.load(r.first); bad.Count > 0 {
		return nil, errors.New(bad.Summary)
	}
	return r, nil
}

// FileErrors returns what is wrong with the key file now.
func (r *Keyring) FileErrors() FileErrors { return *r.errors.Load() }

// Run follows changes to the key file until ctx ends. A change takes effect at the read after the one that
// first sees it, so that its writer has time to finish, even if the file has changed again by then. A key is valid
// only while a good line is known to give it, so no mistake elsewhere in the file can keep a removed key alive.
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
		if !previous.equal(applied) && !file.equal(applied) {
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
	next := newTable()
	if r.secret != "" {
		next.add(&Key{Name: DefaultName, access: access{calls: readWrite}, secret: r.secret})
	}
	if file.failure != "" {
		bad.add(file.failure)
	}
	lines := file.lines()
	for i, line := range lines {
		if err := r.addLine(next, line, i == len(lines)-1); err != nil {
			bad.add(fmt.Sprintf("key file %s, line %d: %v", r.path, i+1, err))
		}
	}
	if len(next.keys) == 0 && bad.Count == 0 {
		bad.add("no client key is set, so no client could connect: give a key, or a key file with at least one")
	}
	for _, key := range next.keys {
		key.Account = cmp.Or(r.accounts[key.Name], new(pace.Account))
		r.accounts[key.Name] = key.Account
	}
	r.table.Store(next)
	r.errors.Store(&bad)
	return len(next.keys), bad
}

// addLine adds a line's key. The secret comes last, so that a cut anywhere else leaves no key at all.
func (r *Keyring) addLine(to *table, line string, unended bool) (err error) {
	fields := strings.Fields(line)
	if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
		return nil
	}
	if strings.ContainsRune(line, 0) { // What is left of a secret that a crash has zeroed can be guessed.
		return errors.New("the line has a zero byte, so the file is damaged, or is not in UTF-8")
	}
	if len(fields) != 3 {
		return errors.New(`expected "NAME ACCESS SECRET", with no space in the access, such as read-only, read-write or check,lookup:doc`)
	}
	key := &Key{Name: fields[0], secret: fields[2]}
	switch key.access, err = parseAccess(fields[1]); {
	case err != nil:
		return err
	case to.find(key.secret) != nil:
		return errors.New("another key has the same secret")
	}
	if !unended || !strings.HasSuffix(line, key.secret) {
		to.add(key)
		return nil
	}
	// Nothing tells a whole secret from the beginning of one. One that is in force is not made any weaker by staying.
	if r.table.Load().find(key.secret) != nil {
		to.add(key)
	}
	return errors.New("the file may be cut short inside this secret; if the secret is whole, end the line with a newline")
}
