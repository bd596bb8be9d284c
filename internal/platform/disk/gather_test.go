package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
)

func TestGatheredReadsGiveWhatTheFileHasOrNothing(t *testing.T) {
	content := make([]byte, 40*pageBytes+5)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	for name, fs := range map[string]vfs.FS{"local": Local(), "memory": vfs.NewMem()} {
		for _, direct := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/direct=", direct), func(t *testing.T) {
				dir := t.TempDir()
				must.Do(fs.MkdirAll(dir, 0o700))
				path := fs.PathJoin(dir, "file")
				written := must.Get(fs.Create(path, vfs.WriteCategoryUnspecified))
				must.Get(written.Write(bytes.Clone(content)))
				must.Do(errors.Join(written.Sync(), written.Close()))
				file := must.Get(fs.Open(path, vfs.RandomReadsOption))
				defer file.Close()
				must.Do(fs.Remove(path)) // A merge may do so before the first direct read.

				var g Gatherer
				defer g.Close()
				r := rand.New(rand.NewPCG(1, 0))
				for range 5 {
					spans := [][2]int{{len(content) - 3, 3}, {len(content) - 3, 4}, {len(content) + pageBytes, 1}}
					for range MostGathered {
						spans = append(spans, [2]int{r.IntN(len(content)), 1 + r.IntN(2*pageBytes)})
					}
					added := 0
					for g.Add(file, int64(spans[added][0]), spans[added][1]) {
						added++
					}
					g.Read(direct)
					for i, span := range spans[:added] {
						var want []byte
						if end := span[0] + span[1]; end <= len(content) {
							want = content[span[0]:end]
						}
						if got := g.Bytes(i); !bytes.Equal(got, want) {
							t.Fatalf("%d bytes from %d gave %d other ones", span[1], span[0], len(got))
						}
					}
					if g.Reset(); added < MostGathered/2 {
						t.Fatalf("only %d reads were taken", added)
					}
				}
			})
		}
	}
}
