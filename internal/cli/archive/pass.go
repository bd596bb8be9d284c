package archive

import (
	"cmp"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/protocol/loading"
)

// pass is one reading of the files.
type pass struct {
	// small is all the rows, if they are too few to stage.
	small []row
	// spill is the one that its parts are in. It is zero if there is only one, which is sorted alone.
	spill loading.ID

	mu sync.Mutex // guards the fields below
	// digests and parts are in the order of the chunks.
	digests []string
	parts   []loading.ID
	sum     rowSum
	totals  Totals
	// failure is that of the earliest chunk that has one.
	failure  error
	failedAt int
}

// stageFiles makes sure that each chunk of the files has been staged.
func (r *run) stageFiles(ctx context.Context) (*pass, error) {
	p := new(pass)
	// A failure lets the streams under way finish, for a resumed run to use.
	var streams errgroup.Group
	streams.SetLimit(r.Streams)
	err := readChunks(r.allRows(), cmp.Or(r.ChunkRows, defaultChunkRows), func(c *chunk) bool {
		// Small commits exclude each other only by a row that they share, and two of one name need share none.
		if !r.isNamed() && c.last && c.number == 0 && len(c.rows) <= loading.SmallRelationships && c.sizeBytes <= loading.SmallBytes {
			p.totals.Rows, p.sum = len(c.rows), sumOf(c.rows)
			p.digests, p.small = []string{c.settle(r.Overwrite)}, c.rows
			return true
		}
		if isAlone := c.last && !r.isShared(); c.number == 0 && !isAlone {
			p.spill = r.spill()
		}
		p.mu.Lock()
		p.digests, p.parts = append(p.digests, ""), append(p.parts, loading.ID{})
		p.mu.Unlock()
		streams.Go(func() error {
			if p.isSound() {
				r.stageChunk(ctx, p, c)
			}
			return nil
		})
		return p.isSound()
	})
	_ = streams.Wait() // Failures are in p.
	return p, cmp.Or(p.failure, err)
}

func (r *run) stageChunk(ctx context.Context, p *pass, c *chunk) {
	rows, sum := len(c.rows), sumOf(c.rows)
	digest := c.settle(r.Overwrite)
	part, resumed, err := r.stage(ctx, p.spill, c, digest)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		if p.failure == nil || c.number < p.failedAt {
			p.failure, p.failedAt = err, c.number
		}
		return
	}
	p.digests[c.number], p.parts[c.number] = digest, part
	p.sum.add(sum)
	if p.totals.Rows += rows; resumed {
		p.totals.Resumed += rows
	}
	if r.Progress != nil {
		r.Progress(p.totals)
	}
}

func (p *pass) isSound() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.failure == nil
}
