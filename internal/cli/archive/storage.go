package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/bucket"
)

// Storage holds the files of backups. The zero value is this machine's disk, without encryption.
//
// A backup has the same files in a bucket as on a disk. But a bucket cannot rename a directory, and neither a bucket
// nor an encrypted file can be appended to. And a removal may reach a bucket late, so there no name is removed that may be written again.
type Storage struct {
	Bucket *bucket.Bucket
	// Files are encrypted to the recipient, and any of the identities may decrypt one.
	recipient  age.Recipient
	identities []age.Identity
}

// Encrypted returns the storage with the keys in a file of age-keygen's. The first encrypts.
func (s Storage) Encrypted(keyFile string) (Storage, error) {
	text, err := os.ReadFile(keyFile)
	if err != nil {
		return s, err
	}
	if s.identities, err = age.ParseIdentities(bytes.NewReader(text)); err != nil { // Its error may quote the file.
		return s, fmt.Errorf("%s must hold secret keys, as age-keygen writes them; a public key is not enough, since a backup is read back", keyFile)
	}
	switch first := s.identities[0].(type) {
	case *age.X25519Identity:
		s.recipient = first.Recipient()
	case *age.HybridIdentity:
		s.recipient = first.Recipient()
	default:
		return s, fmt.Errorf("the first key in %s cannot encrypt", keyFile)
	}
	return s, nil
}

func (s Storage) canAppend() bool { return s.Bucket == nil && s.recipient == nil }

// join is filepath.Join, which would take a slash out of s3://.
func join(dir, name string) string {
	if bucket.IsURL(dir) {
		return strings.TrimSuffix(dir, "/") + "/" + name
	}
	return filepath.Join(dir, name)
}

// storedFile is a file that is open for reading.
type storedFile struct {
	*io.SectionReader
	io.Closer
	// release frees the memory of a bucket's object until it is next read.
	release func()
}

// resting is one of many files that are read in turn. It holds no memory once it has been read.
type resting struct{ storedFile }

func (r resting) Read(into []byte) (int, error) {
	n, err := r.storedFile.Read(into)
	if err != nil {
		r.release()
	}
	return n, err
}

func (s Storage) openRaw(path string) (storedFile, error) {
	if s.Bucket != nil {
		content, err := s.Bucket.Open(path)
		return storedFile{content.SectionReader, io.NopCloser(nil), content.Release}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return storedFile{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return storedFile{}, errors.Join(err, file.Close())
	}
	return storedFile{io.NewSectionReader(file, 0, info.Size()), file, func() {}}, nil
}

// ageMark begins every encrypted file.
const ageMark = "age-encryption.org/"

func (s Storage) open(path string) (storedFile, error) {
	file, err := s.openRaw(path)
	if err != nil {
		return file, err
	}
	mark := make([]byte, len(ageMark))
	_, _ = file.ReadAt(mark, 0) // A later read has any failure.
	switch encrypted := string(mark) == ageMark; {
	case encrypted && s.recipient == nil:
		err = errors.New("it is encrypted; give --encryption-key")
	case !encrypted && s.recipient != nil:
		err = errors.New("it is not encrypted, or is damaged; a backup that was begun without --encryption-key must go on without it")
	case encrypted:
		plain := decrypted{path: path}
		var sizeBytes int64
		plain.content, sizeBytes, err = age.DecryptReaderAt(file.SectionReader, file.Size(), s.identities...)
		file.SectionReader = io.NewSectionReader(plain, 0, sizeBytes)
	}
	if err != nil {
		return file, errors.Join(errUndecrypted(path, err), file.Close())
	}
	return file, nil
}

// decrypted keeps a file that is cut short from passing for one that has ended.
type decrypted struct {
	content io.ReaderAt
	path    string
}

func (d decrypted) ReadAt(into []byte, at int64) (int, error) {
	n, err := d.content.ReadAt(into, at)
	if n == len(into) {
		return n, nil
	}
	return n, errUndecrypted(d.path, err)
}

func errUndecrypted(path string, cause error) error {
	if bucket.IsOutage(cause) {
		return cause
	}
	return &fs.PathError{Op: "read", Path: path, Err: errors.New(fmt.Sprint(cause))}
}

func (s Storage) readFile(path string) ([]byte, error) {
	file, err := s.open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// size returns the space that a file takes. It fails with fs.ErrNotExist if there is no such file.
func (s Storage) size(path string) (sizeBytes int64, _ error) {
	if s.Bucket != nil {
		return s.Bucket.Size(path)
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// list returns a directory's files, in order.
func (s Storage) list(dir string) (entries []bucket.Entry, err error) {
	if s.Bucket != nil {
		entries, err = s.Bucket.List(dir)
		slices.SortFunc(entries, func(a, b bucket.Entry) int { return cmp.Compare(a.Name, b.Name) })
		return entries, err
	}
	listed, err := os.ReadDir(dir)
	for _, entry := range listed {
		switch info, err := entry.Info(); {
		case err == nil:
			entries = append(entries, bucket.Entry{Name: entry.Name(), SizeBytes: info.Size(), Version: strconv.FormatInt(info.ModTime().UnixNano(), 10)})
		case !errors.Is(err, fs.ErrNotExist): // A follower may have just renamed it.
			return nil, err
		}
	}
	return entries, err
}

func hasEntry(entries []bucket.Entry, name string) bool {
	return slices.ContainsFunc(entries, func(e bucket.Entry) bool { return e.Name == name })
}

// hasOnly reports whether every entry has one of the names.
func hasOnly(entries []bucket.Entry, names ...string) bool {
	return !slices.ContainsFunc(entries, func(e bucket.Entry) bool { return !slices.Contains(names, e.Name) })
}

// writeFile durably writes a new file, and returns its checksum. The caller syncs the directory.
func (s Storage) writeFile(dir, name string, write func(io.Writer) error) (string, error) {
	hash := sha256.New()
	fill := func(stored io.Writer) (err error) {
		finish := func() error { return nil }
		if s.recipient != nil {
			encrypting, err := age.Encrypt(stored, s.recipient)
			if err != nil {
				return err
			}
			stored, finish = encrypting, encrypting.Close
		}
		buffered := bufio.NewWriterSize(io.MultiWriter(stored, hash), 1<<20)
		return cmp.Or(write(buffered), buffered.Flush(), finish())
	}
	var err error
	if s.Bucket != nil {
		err = s.Bucket.Write(join(dir, name), fill)
	} else {
		err = createFile(join(dir, name), fill)
	}
	return hex.EncodeToString(hash.Sum(nil)), err
}

// replaceFile durably gives a file its whole content, or leaves it as it was.
func (s Storage) replaceFile(dir, name string, content io.Reader) error {
	write := func(w io.Writer) error {
		_, err := io.Copy(w, content)
		return err
	}
	if s.Bucket != nil {
		_, err := s.writeFile(dir, name, write)
		return err
	}
	if err := os.RemoveAll(join(dir, unfinishedFile)); err != nil {
		return err
	}
	if _, err := s.writeFile(dir, unfinishedFile, write); err != nil {
		return err
	}
	return rename(join(dir, unfinishedFile), join(dir, name))
}

func (s Storage) remove(path string) error {
	if s.Bucket != nil {
		return s.Bucket.Remove(path)
	}
	return os.RemoveAll(path)
}

// snapshotFiles are those that a single backup may have. The manifest is removed first, so no half of a backup looks whole.
var snapshotFiles = []string{manifestFile, relationshipsFile, keysFile, loadsFile, schemaFile}

// makeWay lets the files of a single backup take the place of those that an unfinished one has left. It refuses a finished one.
func (s Storage) makeWay(dir string) error {
	entries, err := s.list(dir)
	if err == nil && hasEntry(entries, manifestFile) {
		err = fmt.Errorf("a backup needs a directory of its own, and %s is a finished part or backup", dir)
	}
	if err == nil && s.Bucket != nil {
		s.Bucket.AbortUploads(dir, snapshotFiles...)
	}
	for _, name := range snapshotFiles {
		if err == nil && hasEntry(entries, name) {
			err = s.discard(join(dir, name))
		}
	}
	return err
}

// discard gives up a file or a directory whose name may be used again. In a bucket it stays, to be written over.
func (s Storage) discard(path string) error {
	if s.Bucket == nil {
		return os.RemoveAll(path)
	}
	_, _ = s.Bucket.Size(path) // If its version is not learnt, the write fails.
	return nil
}

// removeFromBucket removes a base for good.
func (s Storage) removeFromBucket(dir string) error {
	s.Bucket.AbortUploads(dir, snapshotFiles...)
	for _, name := range slices.Concat([]string{finishedFile}, snapshotFiles) {
		if err := s.Bucket.Remove(join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}

func (s Storage) ensureDir(dir string) error {
	if s.Bucket != nil {
		return nil
	}
	return ensureDir(dir, syncDir)
}

func (s Storage) syncDir(dir string) error {
	if s.Bucket != nil {
		return nil
	}
	return syncDir(dir)
}

// lockDir keeps other backups out of a directory. It fails with taken if one is there.
func (s Storage) lockDir(dir string, taken error) (lock io.Closer, err error) {
	if s.Bucket != nil {
		lock, err = s.Bucket.Lock(join(dir, lockFile))
	} else {
		lock, err = vfs.Default.Lock(join(dir, lockFile))
	}
	if err != nil && !isOfStorage(err) {
		return nil, taken
	}
	return lock, err
}

// isOfStorage reports whether an error is that of a file or of an object.
func isOfStorage(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	_, ofRename := errors.AsType[*os.LinkError](err)
	return ofFile || ofRename
}
