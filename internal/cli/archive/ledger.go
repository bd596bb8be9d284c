package archive

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// ledger is the file in which an import notes its progress, so that a later run can resume it.
type ledger struct {
	file *os.File
	// path is where runs with the same file names look first. The names of their other ledgers begin with it.
	path string
	// nonce tells this import from others of the same rows. A run that had none to resume has none.
	nonce string
	// since is a token from when the nonce was chosen.
	since string
	// load is what the last commit was sent for, if the ledger is of this release.
	load loading.ID
	// inDoubt is set once a commit has been sent that was not certainly refused.
	inDoubt bool
	// doubted holds, for a resumed run, the loads of the other ledgers that are in doubt.
	doubted []loading.ID

	mu sync.Mutex // guards staged
	// staged maps the digest of each chunk to its part.
	staged map[string]loading.ID
}

// entry is a line of a ledger, in JSON. It changes what it sets.
type entry struct {
	Nonce   string       `json:"nonce,omitempty"`
	Since   string       `json:"since,omitempty"`
	InDoubt *bool        `json:"in_doubt,omitempty"`
	Load    loading.ID   `json:"load,omitzero"`
	Digest  string       `json:"digest,omitempty"`
	Part    loading.ID   `json:"part,omitzero"`
	Lost    []loading.ID `json:"lost,omitempty"`
}

// openLedger opens the ledger of an earlier run, or replaces it and returns that run's parts. If another run is
// using it, as one from another pipe may be, this one gets a ledger beside it (beside.go), or fails if it is to resume.
func openLedger(path, began string, resume bool) (l *ledger, abandoned []loading.ID, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, nil, err
	}
	file, err := openLocked(path)
	if errors.Is(err, errRunning) && !resume {
		file, err = createBeside(path)
	}
	if err != nil {
		return nil, nil, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	l = parseLedger(text)
	l.file, l.path = file, path
	if resume {
		if l.doubted, err = doubtsBeside(path); err != nil {
			return nil, nil, errors.Join(err, l.close())
		}
		return l, nil, nil
	}
	if err := l.setDoubtAside(); err != nil {
		return nil, nil, errors.Join(err, l.close())
	}
	l, abandoned = &ledger{file: file, path: path, staged: map[string]loading.ID{}}, l.parts()
	if err := errors.Join(file.Truncate(0), l.note(entry{Nonce: rand.Text(), Since: began}), syncDir(filepath.Dir(path))); err != nil {
		return nil, nil, errors.Join(err, l.close())
	}
	return l, abandoned, nil
}

func parseLedger(text []byte) *ledger {
	l := &ledger{staged: map[string]loading.ID{}}
	for line := range strings.Lines(string(text)) {
		if e := (entry{}); json.Unmarshal([]byte(line), &e) == nil { // A crash may have cut a line short.
			l.apply(e)
		}
	}
	return l
}

func (l *ledger) apply(e entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case e.Nonce != "":
		l.nonce, l.since = e.Nonce, e.Since
	case e.InDoubt != nil:
		l.inDoubt, l.load = *e.InDoubt, e.Load
	case e.Digest != "":
		l.staged[e.Digest] = e.Part
	default:
		maps.DeleteFunc(l.staged, func(_ string, part loading.ID) bool { return slices.Contains(e.Lost, part) })
	}
}

// note is safe for concurrent use, because each line is one appending write.
func (l *ledger) note(e entry) error {
	line, err := json.Marshal(e)
	if err != nil {
		return err
	}
	l.apply(e)
	if _, err := fmt.Fprintf(l.file, "\n%s\n", line); err != nil {
		return err
	}
	return l.file.Sync()
}

func (l *ledger) noteStaged(digest string, part loading.ID) error {
	return l.note(entry{Digest: digest, Part: part})
}

func (l *ledger) noteLost(parts []loading.ID) error { return l.note(entry{Lost: parts}) }

func (l *ledger) noteDoubt(load loading.ID, inDoubt bool) error {
	return l.note(entry{InDoubt: &inDoubt, Load: load})
}

func (l *ledger) part(digest string) (loading.ID, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	part, staged := l.staged[digest]
	return part, staged
}

func (l *ledger) parts() []loading.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.staged))
}

func (l *ledger) partsBut(used []loading.ID) []loading.ID {
	return slices.DeleteFunc(l.parts(), func(part loading.ID) bool { return slices.Contains(used, part) })
}

func (l *ledger) close() error { return l.file.Close() }

// remove ends the ledger of a run that has left nothing to resume.
func (l *ledger) remove() error { return errors.Join(l.close(), os.RemoveAll(l.file.Name())) }
