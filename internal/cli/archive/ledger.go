package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A ledger's lines are a state and a chunk's digest.
const (
	begun = "begun"
	done  = "done"
	// refused follows begun when the cluster has certainly not taken the chunk.
	refused = "refused"
)

// ledger is the file in which an import notes its progress, so that a later run can resume it.
type ledger struct {
	file *os.File
	// earlier holds the last state that earlier runs noted for each chunk, if this run resumes them.
	earlier map[string]string
}

func openLedger(path string, resume bool) (*ledger, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	l := &ledger{file: file, earlier: map[string]string{}}
	if !resume {
		return l, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	for line := range strings.Lines(string(text)) {
		state, digest, _ := strings.Cut(strings.TrimSpace(line), " ")
		// A run that did not resume is refused the chunks that an earlier one imported.
		if previous := l.earlier[digest]; previous != done {
			l.earlier[digest] = state
		}
	}
	return l, nil
}

// note is safe for concurrent use, because each line is one appending write.
func (l *ledger) note(state, digest string) error {
	if _, err := fmt.Fprintf(l.file, "\n%s %s\n", state, digest); err != nil {
		return err
	}
	return l.file.Sync()
}

// close removes the ledger of an import that has finished.
func (l *ledger) close(finished bool) error {
	if err := l.file.Close(); err != nil || !finished {
		return err
	}
	return os.Remove(l.file.Name())
}
