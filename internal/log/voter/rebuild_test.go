package voter

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
)

// slowTables makes each read of the log's tables take a time.
func slowTables(readTime time.Duration) func(vfs.FS) vfs.FS {
	return func(fs vfs.FS) vfs.FS {
		return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				time.Sleep(readTime)
			}
			return nil
		}))
	}
}

// With the slower disk, the old entries take longer to read than the voter listens.
func TestAVoterListensWhileItReadsItsOldEntriesAndThenKnowsEveryRepeat(t *testing.T) {
	for _, readTime := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		withGroup(t, 1, func(g *group) {
			h := g.hosts[0]
			g.raiseFormat(format.Newest)
			var proposals []change.Proposal
			var receipts []change.Receipt
			for i := range 5 * 60 {
				p := touch(h, fmt.Sprint(i))
				p.Metadata = make([]byte, 4<<10)
				rand.Read(p.Metadata)                            // The log would compress zeros.
				p.Key[0], p.Key[1] = byte(i%2*i), byte(i%2*i>>8) // Every other one has no key.
				proposals, receipts = append(proposals, p), append(receipts, must.Get(h.Propose(g.within(time.Minute), p)))
				time.Sleep(time.Second)
			}
			g.kill(h)
			h.wrap = slowTables(readTime)
			g.start(h)
			opened := time.Now()
			g.inCore(h, func(c *core) {
				if c.owedMemory == nil {
					g.Error("the voter read all its entries before it listened")
				} else if span := opened.Sub(c.owedMemory.state.Time.UTC()); span > 150*time.Second {
					g.Errorf("the start reads the last %v", span)
				}
			})
			for isOwed := true; isOwed; time.Sleep(tickInterval) {
				g.inCore(h, func(c *core) {
					if isOwed = c.owedMemory != nil; isOwed && c.raft != nil {
						g.Error("Raft runs without the old ids and keys")
					}
				})
			}
			rebuilt := time.Since(opened)
			g.awaitServing(h)
			if took := time.Since(opened); took > max(rebuilt, 1500*time.Millisecond)+500*time.Millisecond {
				g.Errorf("the voter had read its entries after %v, and served after %v", rebuilt, took)
			}
			for i := len(proposals) - 40; i < len(proposals); i++ {
				if again, err := h.Propose(g.within(time.Minute), proposals[i]); err != nil || again != receipts[i] {
					g.Errorf("the repeat of write %d gave %+v (%v), want %+v", i, again, err, receipts[i])
				}
			}
			g.Logf("the entries were read after %v", rebuilt)
		})
	}
}
