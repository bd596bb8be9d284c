package archive

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

// flip changes the byte in the middle of a file, in place.
func flip(path string) error {
	content, file := must.Get(os.ReadFile(path)), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	_, err := file.WriteAt([]byte{^content[len(content)/2]}, int64(len(content)/2))
	// The files' times are real ones, and may not have moved since the last write.
	return errors.Join(err, file.Close(), os.Chtimes(path, time.Now(), time.Now()))
}

func TestAFollowerMendsTheLossOfAnyFileThatARestoreNeeds(t *testing.T) {
	const keep = 4 * time.Minute // A file of changes lasts a quarter of it.
	for name, lose := range map[string]func(*followed) error{
		"the first file of changes": func(f *followed) error { return os.Remove(f.changesFiles()[0]) },
		"a later one":               func(f *followed) error { return os.Remove(f.changesFiles()[1]) },
		"the end of one":            func(f *followed) error { return os.Truncate(f.changesFiles()[1], 100) },
		"a later one, while stopped": func(f *followed) error {
			f.settle()
			defer f.follow()
			return os.Remove(f.changesFiles()[1])
		},
		"the end of the base, while stopped": func(f *followed) error {
			f.settle()
			defer f.follow()
			return os.Truncate(filepath.Join(f.list().bases[0].dir, relationshipsFile), 0)
		},
		"a byte of the base":        func(f *followed) error { return flip(filepath.Join(f.list().bases[0].dir, relationshipsFile)) },
		"a byte of a finished file": func(f *followed) error { return flip(f.changesFiles()[1]) },
		"a byte of the last file": func(f *followed) error {
			defer time.Sleep(tendInterval) // The file is first ended.
			return flip(f.changesFiles()[2])
		},
		"a byte that rots": func(f *followed) error {
			defer time.Sleep(keep / 4)
			path := f.changesFiles()[1]
			written := must.Get(os.Stat(path)).ModTime()
			return errors.Join(flip(path), os.Chtimes(path, written, written))
		},
		"the end of one that has just been finished": func(f *followed) error {
			for len(f.changesFiles()) == 3 {
				time.Sleep(time.Millisecond)
			}
			return os.Truncate(f.changesFiles()[2], 100)
		},
		"a file, and then the base that mended that": func(f *followed) error {
			must.Do(os.Remove(f.changesFiles()[1]))
			time.Sleep(2 * tendInterval)
			return os.RemoveAll(f.list().bases[1].dir)
		},
		"the end of the base": func(f *followed) error {
			return os.Truncate(filepath.Join(f.list().bases[0].dir, relationshipsFile), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withFollower(t, testcluster.Options{}, keep, func(f *followed) {
				time.Sleep(keep/2 + 2*tendInterval + tendInterval/2)
				if bases, files := len(f.list().bases), len(f.changesFiles()); bases != 1 || files != 3 {
					f.Fatalf("a sound backup has %d bases and %d files of changes", bases, files)
				}
				must.Do(lose(f))
				f.client.MustWrite(testcluster.Delete(viewers(1)...))
				time.Sleep(2 * tendInterval)
				f.settle()
				if _, err := local.Open(f.dir, Until{}); err != nil && strings.Contains(err.Error(), "Move the earlier bases") {
					c := f.list()
					must.Do(os.RemoveAll(c.bases[0].dir))
					for _, earlier := range c.replacedBy(c.bases[1]) {
						must.Do(os.Remove(earlier.path))
					}
				}
				f.restored(Until{}).want(viewers(20)[1:])
			})
		})
	}
}
