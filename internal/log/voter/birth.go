package voter

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

// birthFile is in the voter's folder, and holds the time at which the filesystem made it. A copy of it has another time.
// So has the file that a copy is written over, if the members have changed since, because each change makes a new one.
// A snapshot of the whole filesystem is not noticed.
const birthFile = "birth"

// privateBirthInterval is how often a private voter makes a new birthFile, as it also does when it stops.
// Its members never change, and no other voter would correct a copy that was written over its folder.
const privateBirthInterval = 5 * time.Second

// births renews the birthFile, away from the core.
type births struct {
	// bornUnder is the index of the members for which the last was asked of newBirths.
	bornUnder uint64
	newBirths chan struct{}
}

// isCopy reports whether the voter's folder is known to be a copy.
func (c Config) isCopy() bool {
	path := c.FS.PathJoin(c.Dir, birthFile)
	noted, err := disk.ReadFile(c.FS, path)
	born := c.Birth(path)
	return err == nil && len(noted) == 8 && born != 0 && born != binary.BigEndian.Uint64(noted)
}

// AcceptCopy has the folder of a voter that is stopped count as an original.
func AcceptCopy(dir string) error {
	return disk.IgnoreNotExist(os.Remove(filepath.Join(dir, birthFile)))
}

// renewBirth leaves a copy's file alone, so that a restart does not make an original of it.
func (c *core) renewBirth() {
	if c.life.Copied() || c.bornUnder == c.members.Index {
		return
	}
	select {
	case c.newBirths <- struct{}{}:
		c.bornUnder = c.members.Index
	default:
	}
}

func (v *Voter) saveBirths(wanted <-chan struct{}) {
	var due <-chan time.Time // It is nil unless the folder is a private original.
	for v.running.Err() == nil {
		select {
		case <-wanted:
		case <-due:
		case <-v.running.Done():
			if due == nil {
				return
			}
		}
		if err := v.config.saveBirth(); err != nil {
			v.config.Logger.Warn("the mark that tells this folder from a copy could not be saved", "cause", err)
		}
		if v.config.Private {
			due = time.After(privateBirthInterval)
		}
	}
}

func (c Config) saveBirth() error {
	if c.Birth(c.Dir) == 0 {
		return nil
	}
	path := c.FS.PathJoin(c.Dir, birthFile)
	file, err := c.FS.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.BigEndian.AppendUint64(nil, c.Birth(path+".new")))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(c.FS.Rename(path+".new", path), disk.SyncDir(c.FS, c.Dir))
}
