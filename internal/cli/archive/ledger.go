package archive

import (
	"cmp"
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
	"time"

	"quillhouse.example/pemba/internal/protocol/loading"
)

const (
	// ledgerPrefix begins the name of every ledger's file.
	ledgerPrefix = "import-"
	// ledgerLife is how long a run can be resumed after its last progress, unless its commit is in doubt.
	ledgerLife = 24 * time.Hour
)

// ledger is the file in which an import notes its progress, so that a later run can resume it.
type ledger struct {
	file *os.File
	// path is where runs with the same file names look first. The names of their other ledgers begin with it.
	path string
	// nonce tells this import from others of the same rows. A resumed run that found no ledger has none.
	nonce string
	// since is a token from when the nonce was chosen.
	since string
	// input is the checksum of the first run's files, if it had no name and could read them twice.
	input string
	// load is what the last commit was sent for, unless the ledger is older than 0388a78.
	load loading.ID
	// inDoubt is set once a commit has been sent that was not certainly refused.
	inDoubt bool
	// doubtBeside is set, for a resumed run with no name, if it may be another run that is in doubt (beside.go).
	doubtBeside bool
	// stale is set if the file was older than ledgerLife when it was read.
	stale bool
	// takenUp is set for a resumed run with no name, which may be another job than the one that began the ledger.
	takenUp bool
	// bequeathed is set if the run cannot be resumed once it is mended, so that the next new one gets its parts.
	bequeathed bool

	mu sync.Mutex // guards the fields below
	// original has the digests of the chunks that the ledger's first run staged, even if their parts have been lost.
	original []string
	// staged maps the digest of each chunk to its part.
	staged map[string]loading.ID
	// spills has that of each part, which is zero for one that was sorted alone. spill is the last that any was added to, or a new one.
	spills map[loading.ID]loading.ID
	spill  loading.ID
}

// entry is a line of a ledger, in JSON. It changes what it sets.
type entry struct {
	Nonce      string       `json:"nonce,omitempty"`
	Since      string       `json:"since,omitempty"`
	Input      string       `json:"input,omitempty"`
	Spill      loading.ID   `json:"pile,omitzero"`
	InDoubt    *bool        `json:"in_doubt,omitempty"`
	Load       loading.ID   `json:"load,omitzero"`
	Digest     string       `json:"digest,omitempty"`
	Part       loading.ID   `json:"part,omitzero"`
	Lost       []loading.ID `json:"lost,omitempty"`
	TakenUp    bool         `json:"taken_up,omitempty"`
	Bequeathed bool         `json:"bequeathed,omitempty"`
}

// openLedger locks and reads a ledger, which may be empty. If another run is using it, as one from another pipe may
// be, this one gets an empty ledger beside it, or fails if it needs that very one.
func openLedger(path string, needed bool) (*ledger, error) {
	if err := ensureDir(filepath.Dir(path), syncDir); err != nil {
		return nil, err
	}
	file, err := openLocked(path)
	if errors.Is(err, errRunning) && !needed {
		file, err = createBeside(path)
	}
	if err != nil {
		return nil, err
	}
	l, err := readLedger(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l.path = path
	return l, nil
}

func readLedger(file *os.File) (*ledger, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	l := &ledger{file: file, stale: time.Since(info.ModTime()) > ledgerLife, staged: map[string]loading.ID{}, spills: map[loading.ID]loading.ID{}, spill: randomID()}
	text, err := io.ReadAll(file)
	for line := range strings.Lines(string(text)) {
		if e := (entry{}); json.Unmarshal([]byte(line), &e) == nil { // A crash may have cut a line short.
			l.apply(e)
		}
	}
	return l, err
}

// restart gives the ledger to a new run, which began at a token. It returns the parts that the new run does not get.
func (l *ledger) restart(began, input string) (abandoned []loading.ID, _ error) {
	if err := l.setDoubtAside(); err != nil {
		return nil, err
	}
	entries := []entry{{Nonce: rand.Text(), Since: began, Input: input}}
	for digest, part := range l.staged {
		if l.bequeathsTo(input) && !l.stale && l.spills[part] == l.spill {
			entries = append(entries, entry{Digest: digest, Part: part, Spill: l.spill})
		} else {
			abandoned = append(abandoned, part)
		}
	}
	l.load, l.spill, l.inDoubt, l.bequeathed, l.original, l.staged = loading.ID{}, randomID(), false, false, nil, map[string]loading.ID{}
	return abandoned, errors.Join(l.file.Truncate(0), l.note(entries...), syncDir(filepath.Dir(l.path)))
}

// bequeathsTo reports whether a new run with some input would get the parts. A commit may have used them up even if it
// was refused, and a pipe cannot send them again.
func (l *ledger) bequeathsTo(input string) bool {
	return l.bequeathed && (input != "" || l.load == loading.ID{})
}

// takeUp gives the ledger to a resumed run that nothing else identifies.
func (l *ledger) takeUp() (err error) {
	if recentRun := l.nonce != "" && !l.stale; !recentRun && !l.inDoubt {
		return errors.Join(errNoNote, os.Remove(l.path))
	}
	l.takenUp = true
	l.doubtBeside, err = hasDoubtBeside(l.path)
	return err
}

func (l *ledger) apply(e entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case e.Nonce != "":
		l.nonce, l.since, l.input = e.Nonce, e.Since, e.Input
	case e.Bequeathed:
		l.bequeathed = true
	case e.InDoubt != nil:
		l.inDoubt, l.load = *e.InDoubt, e.Load
	case e.Digest != "":
		l.staged[e.Digest], l.spills[e.Part], l.spill = e.Part, e.Spill, cmp.Or(e.Spill, l.spill)
		if !e.TakenUp {
			l.original = append(l.original, e.Digest)
		}
	default:
		maps.DeleteFunc(l.staged, func(_ string, part loading.ID) bool { return slices.Contains(e.Lost, part) })
	}
}

// note is safe for concurrent use, because each line is one appending write.
func (l *ledger) note(entries ...entry) error {
	for _, e := range entries {
		line, err := json.Marshal(e)
		if err != nil {
			return err
		}
		l.apply(e)
		if _, err := fmt.Fprintf(l.file, "\n%s\n", line); err != nil {
			return err
		}
	}
	return l.file.Sync()
}

func (l *ledger) noteStaged(digest string, spill, part loading.ID) error {
	return l.note(entry{Digest: digest, Part: part, Spill: spill, TakenUp: l.takenUp})
}

func (l *ledger) noteLost(parts []loading.ID) error { return l.note(entry{Lost: parts}) }

func (l *ledger) noteDoubt(load loading.ID, inDoubt bool) error {
	return l.note(entry{InDoubt: &inDoubt, Load: load})
}

func randomID() (id loading.ID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

func (l *ledger) lastSpill() loading.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.spill
}

// part returns the one that holds a chunk, if it is in the spill.
func (l *ledger) part(digest string, spill loading.ID) (loading.ID, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	part, staged := l.staged[digest]
	return part, staged && l.spills[part] == spill
}

func (l *ledger) parts() []loading.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.staged))
}

// hasOriginal reports whether one of the first run's chunks is among these.
func (l *ledger) hasOriginal(digests []string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.original, func(digest string) bool { return slices.Contains(digests, digest) })
}

func (l *ledger) partsBut(used []loading.ID) []loading.ID {
	return slices.DeleteFunc(l.parts(), func(part loading.ID) bool { return slices.Contains(used, part) })
}

func (l *ledger) close() error { return l.file.Close() }

// remove ends the ledger of a run that has nothing left to resume.
func (l *ledger) remove() error { return errors.Join(l.close(), os.RemoveAll(l.file.Name())) }
