package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// othersAccess is what a mode gives to anyone but the owner.
const othersAccess = 0o077

// CreatePrivately keeps other users out of every file and folder that this process makes from now on.
func CreatePrivately() { syscall.Umask(syscall.Umask(othersAccess) | othersAccess) }

// KeepPrivate shuts other users out of a folder, if it exists. One that this process may not change, such as
// a volume that belongs to root, must still open. So what is inside it is shut in its place.
func KeepPrivate(path string) {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&othersAccess == 0 || info.Mode()&fs.ModeSticky != 0 { // A sticky folder is everybody's.
		return
	}
	if os.Chmod(path, info.Mode()&^othersAccess) != nil {
		entries, _ := os.ReadDir(path) // Opening the data reports whatever matters.
		for _, entry := range entries {
			KeepPrivate(filepath.Join(path, entry.Name()))
		}
	}
}
