package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/testcluster"
)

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
