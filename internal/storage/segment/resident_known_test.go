package segment

import (
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/lab/knownbug"
)

// At 30 billion relationships of 22 bytes, in a cell one node wide, the tables of each of 64 shards share 10 GB.
func TestATableOfTheFullDataSetIsHeldInMemory(t *testing.T) {
	knownbug.Expect(t, "beyond-this-version", "too large to hold in memory", func(t *testing.T) {
		eachModel(t, func(t *testing.T, _ *rand.Rand, _ model, s *Segment) {
			for _, table := range s.Tables {
				table.ListBytes = 30_000_000_000 * 22 / 64 / 4
				if err := table.Load(t.Context(), func() {}); err != nil {
					t.Error(err)
				}
			}
		})
	})
}
