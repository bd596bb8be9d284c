package arena

import (
	"sync/atomic"

	"quillhouse.example/pemba/internal/model/ident"
)

const (
	prefetchBatch  = 32
	cacheLineBytes = 64
	// A long record gets prefetchLines. To learn its length would mean waiting for it.
	prefetchLines = 3
)

// Prefetcher brings values into the processor's cache. A lookup waits for memory twice, for the
// index and for the value, and each wait is worth hundreds of instructions. Here the loads for many
// keys are issued together, so that their waits overlap. The zero value is ready for use.
type Prefetcher struct {
	count  int
	tables [prefetchBatch]*Table
	keys   [prefetchBatch]ident.ID
	// sink keeps the compiler from dropping the loads.
	sink uint64
}

// Add queues a key.
func (p *Prefetcher) Add(t *Table, key ident.ID) {
	p.tables[p.count], p.keys[p.count] = t, key
	if p.count++; p.count == prefetchBatch {
		p.Flush()
	}
}

// Sink takes the result of other loads that were made only for their effect on the cache.
func (p *Prefetcher) Sink(loaded uint64) { p.sink = loaded }

// Flush loads what is queued. The loops that load do nothing else, so that many fit in the
// processor's window at once.
func (p *Prefetcher) Flush() {
	if p.count == 0 {
		return
	}
	var cells [prefetchBatch]*atomic.Uint64
	var lines [prefetchBatch * prefetchLines]*byte
	var sink uint64
	n := 0
	for i, t := range p.tables[:p.count] {
		if loaded := t.shard(p.keys[i]).cells.Load(); loaded != nil {
			cells[n] = &(*loaded)[p.keys[i].Lo&hashMask&uint64(len(*loaded)-1)]
			n++
		}
	}
	for _, cell := range cells[:n] {
		sink += cell.Load()
	}
	n = 0
	for i, t := range p.tables[:p.count] {
		if r := t.likely(p.keys[i]); r != nil {
			lines[n], lines[n+1], lines[n+2] = &r[0], &r[len(r)/2], &r[len(r)-1]
			n += prefetchLines
		}
	}
	for _, line := range lines[:n] {
		sink += uint64(*line)
	}
	clear(p.tables[:p.count])
	p.count, p.sink = 0, sink
}

// likely returns the start of the first record that the index files under the key's hash, without reading it.
func (t *Table) likely(key ident.ID) record {
	loaded := t.shard(key).cells.Load()
	for i := key.Lo & hashMask; loaded != nil; i++ {
		if word := (*loaded)[i&uint64(len(*loaded)-1)].Load(); word == 0 || hashOf(word) == key.Lo&hashMask {
			if r, c := t.record(word & positionMask); c != nil && c.filled.Load() {
				if word&longFlag == 0 {
					return r[:min(len(r), headerBytes+12)]
				}
				return r[:min(len(r), (prefetchLines-1)*cacheLineBytes+1)]
			}
			break // It is absent, or so new that it is cached, and what follows it may be being written.
		}
	}
	return nil
}
