package store

import (
	"regexp"

	"quillhouse.example/pemba/internal/platform/disk"
)

// ownFiles has each folder of the store, and the names that the store gives to what is in it. What is
// lasting needs no name in the manifest: it has no rows, or vouchedThrough speaks for all of its kind.
var ownFiles = map[string]struct{ lasting, others *regexp.Regexp }{
	"":         {lasting: wholeName(`delta|piles|scratch|segments|tuples|seal(\.new)?`)},
	"delta":    {lasting: wholeName(`\d+\.rows`)},
	"piles":    {others: wholeName(`[A-Z2-7]+`)},
	"scratch":  {others: wholeName(`\d+`)},
	"segments": {others: wholeName(`\d+\.(segment|history)`)},
	"tuples":   {lasting: wholeName(`LOCK|(MANIFEST|OPTIONS)-\d+|\d+\.(sst|log)|marker\.[\w.-]+|temporary\.\d+\.dbtmp`)},
}

func wholeName(pattern string) *regexp.Regexp { return regexp.MustCompile(`^(` + pattern + `)$`) }

// unaccountedFiles returns the paths in the store's folder that vouchedThrough does not speak for.
// The strays are those of them that the store did not make, and so will never remove.
func (s *Store) unaccountedFiles() (paths map[string]bool, strays []string, _ error) {
	paths = map[string]bool{}
	for folder, own := range ownFiles {
		dir := s.fs.PathJoin(s.dir, folder)
		names, err := s.fs.List(dir)
		if disk.IgnoreNotExist(err) != nil {
			return nil, nil, err
		}
		for _, name := range names {
			if own.lasting != nil && own.lasting.MatchString(name) {
				continue
			}
			path := s.fs.PathJoin(dir, name)
			if paths[path] = true; own.others == nil || !own.others.MatchString(name) {
				strays = append(strays, path)
			}
		}
	}
	for _, l := range s.openLayers() {
		delete(paths, s.pathOf(l))
	}
	s.partitions.mu.Lock()
	defer s.partitions.mu.Unlock()
	for _, p := range s.partitions.spills {
		delete(paths, p.dir)
	}
	return paths, strays, nil
}
