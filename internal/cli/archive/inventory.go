package archive

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/bucket"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// inventory watches the files that a restore of the present needs: those of the newest base, and the
// finished files of changes after it.
//
// Invariant: a file counts as sound only if it has been read whole since its size or version last
// changed. Damage that alters neither is found when all are read again.
type inventory struct {
	// rereadEvery is how often that is.
	rereadEvery time.Duration

	base   tuple.Revision
	readAt time.Time
	// baseFiles is nil until the base has been read.
	baseFiles []bucket.Entry
	// ends has the last revision of each file of changes that has been read.
	ends map[changesVersion]tuple.Revision
	loss error
}

type changesVersion struct {
	path, version string
	sizeBytes     int64
}

// compare reports a file that is lost or damaged, and goes on doing so until the newest base is another.
// It reports a bucket.IsOutage only once.
func (v *inventory) compare(c continuous) error {
	if len(c.bases) == 0 {
		return nil
	}
	newest := c.bases[len(c.bases)-1]
	if v.ends == nil || v.base != newest.revision || (v.loss == nil && time.Since(v.readAt) >= v.rereadEvery) {
		*v = inventory{rereadEvery: v.rereadEvery, base: newest.revision, readAt: time.Now(), ends: map[changesVersion]tuple.Revision{}}
	}
	if v.loss != nil {
		return v.loss
	}
	err := v.checkBase(newest)
	if err == nil {
		err = v.checkChanges(newest, c.changesFrom(newest.revision))
	}
	if !bucket.IsOutage(err) {
		v.loss = err
	}
	return err
}

func (v *inventory) checkBase(b base) error {
	files, err := b.in.list(b.dir)
	if err != nil || (v.baseFiles != nil && slices.Equal(files, v.baseFiles)) {
		return err
	}
	if _, err := b.in.VerifyBackup(b.dir); err != nil {
		return err
	}
	v.baseFiles = files
	return nil
}

// checkChanges leaves the last file to its writer, and to checkCommitted.
func (v *inventory) checkChanges(b base, files []changesFile) error {
	if len(files) > 0 && files[0].after > b.revision {
		return fmt.Errorf("no file has the changes between %s and %s", b.dir, files[0].path)
	}
	for ; len(files) > 1; files = files[1:] {
		seen := changesVersion{files[0].path, files[0].version, files[0].sizeBytes}
		if _, wasRead := v.ends[seen]; !wasRead {
			end, err := files[0].read(func(*trail.Chunk) error { return nil })
			if err = cmp.Or(err, end.flaw); err != nil {
				return err
			}
			if end.last != nil {
				v.ends[seen] = end.last.Revision()
			}
		}
		if v.ends[seen] != files[1].after {
			return fmt.Errorf("no file has the changes just before %s", files[1].path)
		}
	}
	return nil
}

// checkCommitted reads the frames in the first sizeBytes of a file that is being appended to. Those never change.
func (f changesFile) checkCommitted() error {
	file, err := f.in.open(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	for frames := bufio.NewReader(io.LimitReader(file, f.sizeBytes)); err == nil; {
		_, err = readFrame(frames)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s is damaged: %w", f.path, err)
}
