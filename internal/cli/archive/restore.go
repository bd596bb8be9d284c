package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// Restore loads a moment of a backup into a cluster that has no schema, or an unfinished restore. The cluster refuses
// every other call from now until one commit makes the schema and all the rows appear.
func (im *Importer) Restore(ctx context.Context, m *Moment) (_ Totals, err error) {
	var files []File
	for _, dir := range append([]string{m.base.dir}, m.moreDirs...) {
		file, err := os.Open(filepath.Join(dir, relationshipsFile))
		if err != nil {
			return Totals{}, err
		}
		defer file.Close()
		files = append(files, File{Name: file.Name(), Reader: file})
	}
	overwriting := *im
	overwriting.Overwrite = true // As the cluster will, having nothing else.
	overwriting.Backslashes = Literal
	r := &run{Importer: &overwriting, files: files, backup: m.lineage, backupParts: m.base.Part.Of}
	if r.schema, err = schema.Load(m.schema); err != nil {
		return Totals{}, fmt.Errorf("the backup's schema: %w", err)
	}
	if len(m.files.changes) > 0 {
		if r.replay, err = newReplay(m, r.schema, r.rows(r.files)); err != nil {
			return Totals{}, err
		}
		if _, err := seek(files[0].Reader, io.SeekStart); err != nil {
			return Totals{}, err
		}
	}
	var begun loading.Begun
	err = retry(ctx, im.Nodes, 0, func(node grpc.ClientConnInterface) (err error) {
		begun, err = loading.Client{Conn: node}.BeginRestore(ctx, loading.BeginRestore{Backup: r.backup, Schema: []byte(m.schema)})
		return err
	})
	switch totals := (Totals{Rows: m.Rows, Repeated: true}); {
	case err != nil:
		return Totals{}, explain(err, nil)
	case begun.Finished && !im.Resume:
		return Totals{}, errors.New("this backup has been restored into the cluster already; to have it afresh, restore into a new cluster")
	case begun.Finished:
		return totals, im.report(totals)
	}
	if err := m.sendTrail(ctx, im.Nodes); err != nil {
		return Totals{}, &UnfinishedError{Cause: explain(err, nil), Restore: true}
	}
	return r.finish(ctx, begun.Cluster)
}

const (
	// inheritBytes is about the size of one call's changes.
	inheritBytes = 1 << 20
	// keyLife is how long a cluster remembers an idempotency key.
	keyLife = 24 * time.Hour
)

// sendTrail gives a cluster that is being restored the audit trail up to the moment, and its idempotency keys.
func (m *Moment) sendTrail(ctx context.Context, nodes []grpc.ClientConnInterface) error {
	if len(m.files.changes) == 0 {
		return nil
	}
	var chunk trail.Chunk
	sizeBytes := 0
	flush := func() error {
		if len(chunk.Changes) == 0 {
			return nil
		}
		request := loading.Inherit{Backup: m.lineage, Chunk: chunk.Encode()}
		chunk.Changes, sizeBytes = chunk.Changes[:0], 0
		return retry(ctx, nodes, 0, func(node grpc.ClientConnInterface) error { return loading.Client{Conn: node}.Inherit(ctx, request) })
	}
	err := m.each(m.files.changesFrom(min(m.trailAfter, m.keysAfter)), func(c *trail.Change) error {
		part := m.inheritedOf(*c)
		if part.Kind == change.Tick && part.Key == nil {
			return nil
		}
		chunk.Changes, sizeBytes = append(chunk.Changes, part), sizeBytes+part.SizeBytes()
		if sizeBytes < inheritBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// inheritedOf returns what a restored cluster keeps of a change. That is a Tick if it is at most a key.
func (m *Moment) inheritedOf(c trail.Change) trail.Change {
	revision := c.Revision()
	if revision <= m.keysAfter || m.Time.Sub(c.Time.UTC()) > keyLife {
		c.Key = nil
	}
	partOfImport := c.Kind == change.Import && c.More
	if partOfImport || revision <= m.trailAfter {
		return trail.Change{Kind: change.Tick, Key: c.Key}
	}
	if c.Kind == change.Import {
		c.Updates = nil
	}
	c.Schema, c.Lineage = "", nil
	return c
}
