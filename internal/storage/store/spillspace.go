package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/platform/disk"
)

// The parts of a spill share its files, and one that stays must not keep the space of those that have gone. So their
// ranges are made holes, once they take a part in deadShare of the rest.
const deadShare = 16

// hole is a range of a spill's file that no part has.
type hole struct {
	start, end int64
	punched    bool
}

// free notes that some pieces will never be read. The caller holds the mutex of the partitions.
func (p *spill) free(pieces []piece) {
	for _, piece := range pieces {
		if e := piece.Extent; e.SizeBytes > 0 {
			p.holes[piece.Shard], p.deadBytes = append(p.holes[piece.Shard], hole{start: e.Offset, end: e.end()}), p.deadBytes+int64(e.SizeBytes)
		}
	}
}

// dueHoles returns the holes to punch in each file, if that is worth doing. Neighbours are joined, since only whole blocks
// are freed. The caller holds the mutex of the partitions.
func (p *spill) dueHoles() (due [shards][]hole) {
	sizeBytes := -p.punchedBytes
	for _, end := range p.ends {
		sizeBytes += end
	}
	if p.deadBytes*deadShare <= sizeBytes || p.removed || (p.parts == 0 && p.users == 1) {
		return due
	}
	p.punchedBytes, p.deadBytes = p.punchedBytes+p.deadBytes, 0
	for shard, holes := range p.holes {
		slices.SortFunc(holes, func(a, b hole) int { return cmp.Compare(a.start, b.start) })
		joined := holes[:0]
		for _, h := range holes {
			if last := len(joined) - 1; last >= 0 && joined[last].end == h.start {
				joined[last] = hole{start: joined[last].start, end: h.end}
			} else {
				joined = append(joined, h)
			}
		}
		for i, h := range joined {
			if joined[i].punched = true; !h.punched {
				due[shard] = append(due[shard], h)
			}
		}
		p.holes[shard] = joined
	}
	return due
}

// punchHoles is for a user of the spill. If a crash brings back a part that it has freed, that is found damaged, and sent again.
func (st *staging) punchHoles(p *spill) {
	st.partitions.mu.Lock()
	due := p.dueHoles()
	st.partitions.mu.Unlock()
	for shard, holes := range due {
		if len(holes) == 0 {
			continue
		}
		err := st.withSpillFile(p, shard, func(file vfs.File) (err error) {
			for i := 0; i < len(holes) && err == nil; i++ {
				err = disk.PunchHole(file, holes[i].start, holes[i].end)
			}
			return err
		})
		if err != nil {
			st.store.logger.Info("import: the space of dropped parts stays in use until their load ends", "cause", err)
			return
		}
	}
}
