package keyindex

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// BenchmarkIndex adds keys at 20,000 a second of the log's time. Each iteration is a quarter of an hour, and -v prints its costs.
//
// A day takes 60 GB. But the shards are independent, so with only the keys of four of them, and their share of the memory,
// each table and each merge is as large as in the whole index. Two days are then -benchtime 192x, and take 2 GB.
func BenchmarkIndex(b *testing.B) {
	for _, shards := range []int{shardCount, 4} {
		b.Run(fmt.Sprint(shards, "-shards"), func(b *testing.B) {
			dir := b.TempDir()
			x := must.Get(Open(Config{FS: vfs.Default, Dir: dir, MemoryBytes: 16 << 20 / shardCount * shards, Logger: slog.New(slog.DiscardHandler)}))
			defer x.Close()
			m := &meter{fed: fed{TB: b, Index: x}, shards: shards}
			for b.Loop() {
				adding, writtenBytes := m.add(15 * time.Minute)
				preload(dir)
				cached := m.lookUp(20_000, 1)
				m.evictOld()
				uncached := m.lookUp(1000, 1)
				m.evictOld()
				b.Logf("%v: adding %v and %d B written, finding %v cached, %v uncached, %v uncached in batches of 8; %d MB of rows, %d of tables",
					m.state.Uptime.Round(time.Minute), adding.cpu, writtenBytes, cached.cpu, uncached, m.lookUp(1000, 8),
					filesBytes(dir, rowsSuffix)>>20, filesBytes(dir, tableSuffix)>>20)
			}
		})
	}
}

// meter makes keys that fall in the first few shards, and times what is done with them.
type meter struct {
	fed
	shards int
	made   uint64
}

type cost struct{ cpu, elapsed time.Duration }

func (c cost) String() string { return fmt.Sprintf("%v (%v elapsed)", c.cpu, c.elapsed) }

// add adds the cost of a step, divided by a count.
func (c *cost) add(count int, step func()) {
	var before, after unix.Timespec
	began := time.Now()
	must.Do(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
	step()
	must.Do(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
	c.cpu += time.Duration(after.Nano()-before.Nano()) / time.Duration(count)
	c.elapsed += time.Since(began) / time.Duration(count)
}

func (m *meter) newKeys(keys []sequence.Keyed) {
	for i := 0; i < len(keys); m.made++ {
		if key := keyOf(m.made); m.store.entryOf(&key.Key, 0).shard() < m.shards {
			keys[i] = sequence.Keyed{Idempotency: key, Receipt: change.Receipt{Revision: m.state.Revision + 1 + tuple.Revision(i)}}
			i++
		}
	}
}

// add returns what each key cost.
func (m *meter) add(span time.Duration) (each cost, writtenBytes uint64) {
	self := must.Get(procfs.Self())
	count, before := int(span/time.Second)*20_000/shardCount*m.shards, must.Get(self.IO())
	commits := count/writeRows + 1
	b := &sequence.Batch{Format: format.Level3, Keys: make([]sequence.Keyed, count/commits)}
	for range commits {
		m.newKeys(b.Keys)
		b.After = m.state.Revision
		uptime := m.state.Uptime
		m.state.Revision, m.state.Uptime = b.After+tuple.Revision(len(b.Keys)), uptime+span/time.Duration(commits)
		each.add(count, func() {
			must.Do(m.Add(b, uptime, &m.state))
			must.Do(m.write(m.Context()))
		})
	}
	return each, (must.Get(self.IO()).WChar - before.WChar) / uint64(count)
}

// lookUp returns what each of some new keys cost.
func (m *meter) lookUp(count, batchSize int) (each cost) {
	keys := make([]sequence.Keyed, count)
	m.newKeys(keys)
	each.add(count, func() {
		for i, k := range keys {
			if i%batchSize == 0 {
				for _, later := range keys[i+1 : i+batchSize] {
					m.Prefetch(later.Idempotency)
				}
			}
			must.Get(m.Find(m.Context(), k.Idempotency))
		}
	})
	return each
}

// preload reads the tables into the page cache.
func preload(dir string) {
	for _, path := range must.Get(filepath.Glob(dir + "/*" + tableSuffix)) {
		file := must.Get(os.Open(path))
		must.Get(io.Copy(io.Discard, file))
		must.Do(file.Close())
	}
}

// evictOld drops the old tables from the page cache. The recent ones are small, and read far more often.
func (m *meter) evictOld() {
	for i := range m.shards {
		if old := m.store.shards[i].old; old != nil {
			must.Do(unix.Fadvise(int(old.file.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
	}
}

func filesBytes(dir, suffix string) (size int64) {
	for _, path := range must.Get(filepath.Glob(dir + "/*" + suffix)) {
		size += must.Get(os.Stat(path)).Size()
	}
	return size
}
