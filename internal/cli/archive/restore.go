package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"iter"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/loading"
	"quillhouse.example/pemba/internal/protocol/trail"
)

// Restore loads a moment into a cluster that has no schema, or an unfinished restore. The cluster refuses
// every other call from now until one commit makes the schema and all the rows appear.
func (im *Importer) Restore(ctx context.Context, m *Moment) (Totals, error) {
	file, err := os.Open(filepath.Join(m.base.dir, relationshipsFile))
	if err != nil {
		return Totals{}, err
	}
	defer file.Close()
	overwriting := *im
	overwriting.Overwrite = true // As the cluster will, having nothing else.
	overwriting.Backslashes = Literal
	r := &run{Importer: &overwriting, files: []File{{Name: file.Name(), Reader: file}}, backup: m.lineage}
	if r.schema, err = schema.Compile(m.schema); err != nil {
		return Totals{}, fmt.Errorf("the backup's schema: %w", err)
	}
	if len(m.files.changes) > 0 {
		if r.replay, err = newReplay(m, r.schema); err != nil {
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
	return r.finish(ctx, begun.Cluster)
}

// replay turns a base's rows into those of a later moment, in one pass and without holding them.
//
// It leaves out each row that was later deleted, and appends the rows that were written. Where a relationship then
// repeats, the last row counts, as in any import that overwrites. So it remembers only the deletions.
type replay struct {
	*Moment
	schema *schema.Schema
	seeds  [2]maphash.Seed
	// deleted holds the last revision that deleted each relationship, by a hash of its key that no client can steer.
	deleted map[[2]uint64]tuple.Revision
}

func newReplay(m *Moment, s *schema.Schema) (*replay, error) {
	p := &replay{Moment: m, schema: s, seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, deleted: map[[2]uint64]tuple.Revision{}}
	return p, p.eachUpdate(func(revision tuple.Revision, u *tuple.Update) error {
		if p.removes(u) {
			p.deleted[p.hash(u.Key.String())] = revision
		}
		return nil
	})
}

func (p *replay) hash(key string) [2]uint64 {
	return [2]uint64{maphash.String(p.seeds[0], key), maphash.String(p.seeds[1], key)}
}

// removes counts a row that does not fit the moment's schema as a deletion. The schema could change only because the
// row had expired, or had been replaced.
func (p *replay) removes(u *tuple.Update) bool {
	return u.Delete || p.schemaChanged && p.schema.CheckUpdate(*u) != nil
}

func (p *replay) eachUpdate(visit func(tuple.Revision, *tuple.Update) error) error {
	return p.each(p.files.changesFrom(p.base.revision), func(c *trail.Change) error {
		r, err := c.Record()
		for i := 0; err == nil && r.Revision > p.base.revision && i < len(r.Updates); i++ {
			err = visit(r.Revision, &r.Updates[i])
		}
		return err
	})
}

func (p *replay) over(base iter.Seq2[row, error]) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		for r, err := range base {
			if (err != nil || p.keeps(r)) && !yield(r, err) {
				return
			}
		}
		changes, errStopped := &File{Name: "the backup's changes, at revision"}, errors.New("no more rows are wanted")
		err := p.eachUpdate(func(revision tuple.Revision, u *tuple.Update) error {
			if u.Delete {
				return nil
			}
			if r := (row{file: changes, line: int(revision), text: u.Tuple.String()}); p.deleted[p.hash(r.key())] < revision && !yield(r, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(row{}, err)
		}
	}
}

func (p *replay) keeps(base row) bool {
	if p.deleted[p.hash(base.key())] != 0 {
		return false
	}
	if !p.schemaChanged {
		return true
	}
	t, err := tuple.Parse(base.text)
	return err != nil || !p.removes(&tuple.Update{Tuple: t})
}

const (
	// inheritBytes is about the size of one call's changes.
	inheritBytes = 1 << 20
	// keyLife is how long a cluster remembers an idempotency key, at most.
	keyLife = 24 * time.Hour
)

// bequeath sends the cluster the audit trail up to the moment, and its idempotency keys.
func (p *replay) bequeath(ctx context.Context, nodes []grpc.ClientConnInterface) error {
	var chunk trail.Chunk
	sizeBytes := 0
	flush := func() error {
		if len(chunk.Changes) == 0 {
			return nil
		}
		request := loading.Inherit{Backup: p.lineage, Chunk: chunk.Encode()}
		chunk.Changes, sizeBytes = chunk.Changes[:0], 0
		return retry(ctx, nodes, 0, func(node grpc.ClientConnInterface) error { return loading.Client{Conn: node}.Inherit(ctx, request) })
	}
	err := p.each(p.files.changes[p.inherited:], func(c *trail.Change) error {
		if c.Kind == change.Tick || c.Kind == change.Import && c.More {
			return nil
		}
		if c.Kind == change.Import {
			c.Updates = nil
		}
		if p.Time.Sub(c.Time.UTC()) > keyLife {
			c.Key = nil
		}
		c.Schema = ""
		chunk.Changes, sizeBytes = append(chunk.Changes, *c), sizeBytes+c.SizeBytes()
		if sizeBytes < inheritBytes {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return explain(err, nil)
}
