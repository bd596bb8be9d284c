package archive

import (
	"cmp"
	"fmt"
	"maps"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// inventory has the sizes of the files that a restore of the present needs, as they were last seen.
type inventory struct {
	base  tuple.Revision
	sizes map[string]int64
}

// compare reports a file of the newest base, or of the changes after it, that has gone or been cut short.
// It goes on reporting that until there is a newer base.
func (v *inventory) compare(c continuous) error {
	if len(c.bases) == 0 {
		return nil
	}
	newest, now := c.bases[len(c.bases)-1], map[string]int64{}
	if v.sizes == nil { // Nobody has watched them yet.
		if err := c.readFrom(newest); err != nil {
			return err
		}
	}
	if v.sizes == nil || v.base != newest.revision {
		v.base, v.sizes = newest.revision, map[string]int64{}
	}
	for name := range newest.SHA256 {
		path := join(newest.dir, name)
		sizeBytes, err := newest.in.size(path)
		if err != nil {
			return nil //nolint:nilerr // needsBase sees that too.
		}
		now[path] = sizeBytes
	}
	changes := c.changesFrom(newest.revision)
	if len(changes) > 0 && changes[0].after > newest.revision {
		return fmt.Errorf("no file has the changes between %s and %s", newest.dir, changes[0].path)
	}
	for i, file := range changes {
		if now[file.path] = file.sizeBytes; i == len(changes)-1 {
			now[file.path] = 0 // Its writer may cut off half a change, and notices any other loss itself.
		}
	}
	for path, was := range v.sizes {
		if is, exists := now[path]; !exists || is < was {
			return fmt.Errorf("%s has gone, or has been cut short", path)
		}
	}
	maps.Copy(v.sizes, now)
	return nil
}

// readFrom reads a base and the finished files of changes after it, and reports the first damage or gap.
func (c *continuous) readFrom(b base) error {
	if _, err := b.in.VerifyBackup(b.dir); err != nil {
		return err
	}
	for files := c.changesFrom(b.revision); len(files) > 1; files = files[1:] {
		end, err := files[0].read(func(*trail.Chunk) error { return nil })
		if err = cmp.Or(err, end.flaw); err != nil {
			return err
		}
		if end.last == nil || end.last.Revision() != files[1].after {
			return fmt.Errorf("no file has the changes just before %s", files[1].path)
		}
	}
	return nil
}
