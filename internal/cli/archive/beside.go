package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// Runs with the same file names, such as all that read a pipe, look for the same ledger. The others' lie beside it:
// those of runs that found it in use, and the doubts of runs that it has replaced. A resumed run with no ID
// may be any of them.

// errRunning stops a resumed run. It would commit under a name of its own, and the first run again later.
var errRunning = fmt.Errorf("%w: a run with these file names is still going; stop it first, or let it finish", errCannotResume)

// openLocked opens or creates a ledger's file, unless a run is using it.
func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil && isLocked(file, syscall.LOCK_EX) {
		return nil, errors.Join(errRunning, file.Close())
	}
	return file, err
}

// isLocked takes the lock if it can.
func isLocked(file *os.File, mode int) bool {
	return errors.Is(syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

func createBeside(path string) (*os.File, error) { return openLocked(path + "-" + rand.Text()) }

// setDoubtAside keeps the load of a ledger that is about to be replaced.
func (l *ledger) setDoubtAside() error {
	if !l.inDoubt {
		return nil
	}
	file, err := createBeside(l.path)
	if err != nil {
		return err
	}
	return errors.Join((&ledger{file: file}).noteDoubt(l.load, true), file.Close(), syncDir(filepath.Dir(l.path)))
}

// hasDoubtBeside reports whether another ledger that may be for the same file names is in doubt. It fails if one is in use.
func hasDoubtBeside(path string) (found bool, _ error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, entry := range entries {
		other := filepath.Join(filepath.Dir(path), entry.Name())
		if !strings.HasPrefix(entry.Name(), ledgerPrefix) {
			continue
		}
		inDoubt, err := hasDoubt(other, strings.HasPrefix(other, path+"-"))
		if err != nil && !errors.Is(err, os.ErrNotExist) { // Its run may have just ended.
			return false, err
		}
		found = found || inDoubt
	}
	return found, err
}

// hasDoubt reports whether a recent ledger is in doubt, and is either beside the run's or of a release before 0388a78.
// Those noted no load, and their paths do not show which files they were for.
func hasDoubt(path string, beside bool) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if beside && isLocked(file, syscall.LOCK_SH) {
		return false, errRunning
	}
	l, err := readLedger(file)
	if err != nil || l.stale || !l.inDoubt {
		return false, err
	}
	return beside || l.load == loading.ID{}, nil
}
