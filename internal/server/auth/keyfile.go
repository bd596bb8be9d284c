package auth

import (
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
)

const maxFileBytes = 1 << 20

// keyFile is what one look at the key file showed.
type keyFile struct {
	text string
	// version is the file's state just before text was read, or nil.
	version fs.FileInfo
	// failure says why the file could not be read this time.
	failure string
}

func (f keyFile) equal(other keyFile) bool { return f.text == other.text && f.failure == other.failure }

// reread looks at the file again.
func (f keyFile) reread(path string) keyFile {
	version, err := os.Stat(path)
	if err != nil {
		return f.unreadable(nil, err)
	}
	text, err := readText(path)
	if err != nil {
		return f.unreadable(version, err)
	}
	return keyFile{text: text, version: version}
}

// unreadable keeps the text only if the file has not been changed, as when the process is short of
// descriptors. Any change may have removed a key.
func (f keyFile) unreadable(version fs.FileInfo, cause error) keyFile {
	if !os.SameFile(version, f.version) || !version.ModTime().Equal(f.version.ModTime()) || version.Size() != f.version.Size() {
		f = keyFile{}
	}
	f.failure = fmt.Sprintf("read the key file: %v", cause)
	return f
}

func readText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if len(text) > maxFileBytes {
		return "", fmt.Errorf("%s is larger than the limit of %d bytes", path, maxFileBytes)
	}
	return string(text), err
}

// lines returns the text's lines, however they end.
func (f keyFile) lines() []string {
	return strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(f.text, "\ufeff")), "\n")
}
