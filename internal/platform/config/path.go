package config

import (
	"fmt"
	"regexp"
)

var (
	// remotePath matches a URL, even below a folder, and whatever scp or rclone would take for a remote place: a colon
	// before the first slash, as in s3:bucket and user@host:folder.
	remotePath = regexp.MustCompile(`[\w+.-]*://|^[^/:]*:`)
	// timeOfDay matches the colons that do not count, as in backup-09:30.
	timeOfDay = regexp.MustCompile(`\d\d(?::\d\d)+(\D|$)`)
)

// CheckPath refuses a URL where a local path is wanted. The file system would take s3://bucket for a folder named "s3:",
// and what was meant to outlive this machine would be saved on it. The error has no more of the URL than its start,
// since the rest may hold a password.
func CheckPath(setting, path string) error {
	start := remotePath.FindString(timeOfDay.ReplaceAllString(path, "$1"))
	if start == "" {
		return nil
	}
	return fmt.Errorf("%s takes a path on this machine, and %q begins a URL, which is not supported; "+
		"give a local or mounted path, and write one that only looks like a URL as ./s3:/name", setting, start)
}
