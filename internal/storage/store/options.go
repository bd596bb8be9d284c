package store

import (
	"bytes"
	"cmp"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"quillhouse.example/pemba/internal/platform/disk"
)

const (
	defaultBytes = 64 << 20
	tableBytes   = 32 << 20
)

// These bound what Pebble has yet to flush.
const maxMemTables, maxMemTableBytes = 4, 64 << 20

func pebbleOptions(config Config, failure *disk.Guard, compactions *compactions) *pebble.Options {
	memory := int64(cmp.Or(config.CacheBytes, defaultBytes))
	memTable := min(max(memory/8, 256<<10), maxMemTableBytes)
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "pemba.anchors.1", prefixLen
	comparer.Compare, comparer.Equal = bytes.Compare, bytes.Equal
	o := &pebble.Options{
		Comparer:           &comparer,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		// Pebble takes its write buffers out of the cache's budget.
		CacheSize:                   memory,
		MemTableSize:                uint64(memTable),
		MemTableStopWritesThreshold: maxMemTables,
		// Level 0 is merged when it is twenty layers deep. Each of its tables spans the keys, so each merge rewrites
		// the whole of the next level, and the history is written far more often than it is read.
		L0CompactionThreshold:      40,
		L0StopWritesThreshold:      1 << 20, // Merges must never wait for a compaction.
		LBaseMaxBytes:              max(4*memTable, 128<<20),
		FlushSplitBytes:            tableBytes,
		MaxOpenFiles:               16384,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(max(runtime.GOMAXPROCS(0)/2, 1), 4) },
	}
	failure.Watch(o, pacedFlushes{config.FS, &compactions.pebblePace}, config.Logger)
	// Pebble takes the rows of one prefix for versions of one key, and would store all values but the first apart.
	o.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	// Rows share long runs of key with their neighbours, which only the older block format exploits.
	o.Experimental.EnableColumnarBlocks = func() bool { return config.ColumnBlocks }
	// If the write-ahead log named a table that is damaged, Open would try to flush it for ever.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.L0CompactionConcurrency = 2
	o.Experimental.ReadSamplingMultiplier = -1
	for i := range o.Levels {
		o.TargetFileSizes[i] = tableBytes
		o.Levels[i] = pebble.LevelOptions{
			BlockSize:      8 << 10,
			IndexBlockSize: 16 << 10,
			FilterPolicy:   bloom.FilterPolicy(10),
			Compression: func() *sstable.CompressionProfile {
				return sstable.SnappyCompression
			},
		}
	}
	o.EnsureDefaults()
	o.Experimental.CompactionScheduler = compactions
	return o
}
