package archive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// Runs with the same file names, such as all that read a pipe, look for the same ledger. The others' lie beside it:
// those of runs that found it in use, and the doubts of runs that it has replaced. A resumed run may be any of them.

// doubtLife is how long such a doubt counts.
const doubtLife = 24 * time.Hour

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

// doubtsBeside returns the loads that the ledgers beside one have in doubt, with a zero one for a run of an earlier
// release. It fails if any is in use.
func doubtsBeside(path string) (loads []loading.ID, _ error) {
	dir := filepath.Dir(path)
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), filepath.Base(path)+"-") {
			continue
		}
		load, inDoubt, err := doubtIn(filepath.Join(dir, entry.Name()))
		if err != nil && !errors.Is(err, os.ErrNotExist) { // Its run may have just ended.
			return nil, err
		}
		if inDoubt {
			loads = append(loads, load)
		}
	}
	return loads, nil
}

// doubtIn returns the load that a ledger has in doubt, if it has any.
func doubtIn(path string) (none loading.ID, inDoubt bool, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return none, false, err
	}
	defer file.Close()
	if isLocked(file, syscall.LOCK_SH) {
		return none, false, errRunning
	}
	info, err := file.Stat()
	if err != nil || time.Since(info.ModTime()) > doubtLife {
		return none, false, err
	}
	text, err := io.ReadAll(file)
	l := parseLedger(text)
	return l.load, l.inDoubt, err
}

// chooseLedger returns the path of a run's ledger. Earlier releases named theirs after a token, and so have another
// path in each epoch. A resumed run takes up the first of all that is in doubt, and any other run sets them aside.
func chooseLedger(own string, others []string, resume bool) (string, error) {
	for _, path := range slices.Concat([]string{own}, others) {
		text, err := os.ReadFile(path)
		inDoubt := parseLedger(text).inDoubt
		if inDoubt && resume {
			return path, nil
		}
		if inDoubt && path != own {
			if err = (&ledger{path: own, inDoubt: true}).setDoubtAside(); err == nil {
				err = os.Remove(path)
			}
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
	}
	return own, nil
}
