package front

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheTableOfCallsAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, lifetime := range []uint32{3, 100, 5 * mostRing} {
		var table callTable
		want := map[uint32]*Call{}
		for stream := uint32(1); stream < 20*mostRing; stream += 2 + 2*random.Uint32N(2) {
			want[stream] = &Call{id: stream}
			table.add(want[stream])
			for range 8 {
				earlier := stream - random.Uint32N(2*lifetime)
				if got := table.get(earlier); got != want[earlier] || table.count != len(want) {
					t.Fatalf("stream %d has %v among %d calls, want %v among %d", earlier, got, table.count, want[earlier], len(want))
				}
				if call := want[earlier]; call != nil {
					table.remove(call)
					table.remove(call)
					delete(want, earlier)
				}
			}
		}
		all := slices.Collect(table.all)
		if len(all) != len(want) || slices.ContainsFunc(all, func(c *Call) bool { return want[c.id] != c }) {
			t.Errorf("the table yields %d calls, of %d", len(all), len(want))
		}
	}
}
