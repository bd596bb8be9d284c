package archive

import (
	"context"
	"crypto/sha256"
)

// DryRun gives report every row that would stop an import, other than those that are in the cluster already. It reads
// only the schema from the cluster, and returns the number of sound rows.
func (im *Importer) DryRun(ctx context.Context, report func(error), files ...File) (sound int, _ error) {
	r := &run{Importer: im, files: files}
	if _, err := r.readSchema(ctx); err != nil {
		return 0, err
	}
	type place struct {
		file *File
		line int
	}
	seen := map[[16]byte]place{}
	for next, err := range r.rows(files) {
		if ctx.Err() != nil {
			return sound, context.Cause(ctx)
		}
		if err == nil {
			_, err = r.parse(next)
		}
		if err == nil && !im.Overwrite {
			sum := sha256.Sum256([]byte(next.key()))
			if first, repeated := seen[[16]byte(sum[:])]; repeated {
				err = next.repeats(row{file: first.file, line: first.line})
			} else {
				seen[[16]byte(sum[:])] = place{next.file, next.line}
			}
		}
		if err != nil {
			report(err)
		} else {
			sound++
		}
	}
	return sound, nil
}
