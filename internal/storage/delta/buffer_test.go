package delta

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestABufferKeepsRowsOfAnySizeAcrossPagesAndResets(t *testing.T) {
	random, b := rand.New(rand.NewPCG(1, 2)), new(buffer)
	for round := range 3 * idleResets {
		var want [][]byte
		sizeBytes, rows := 0, random.IntN(3)
		if round%(idleResets+4) < 2 {
			rows = 600
		}
		for i := range rows {
			r := Row{Revision: 1, Position: []byte{byte(round)}, Value: bytes.Repeat([]byte{byte(i)}, random.IntN(2*pageBytes>>random.IntN(12)))}
			b.add(&r, 0, 0)
			want = append(want, r.appendTo(nil))
			sizeBytes += len(want[i])
		}
		numbers := b.sort(nil, func() {})
		if len(numbers) != rows || b.sizeBytes != sizeBytes {
			t.Fatalf("round %d has %d rows in %d bytes, want %d in %d", round, len(numbers), b.sizeBytes, rows, sizeBytes)
		}
		for i, number := range numbers {
			if !bytes.Equal(b.row(number), want[i]) {
				t.Fatalf("row %d of round %d has changed", i, round)
			}
		}
		b.slots[0] = chain{}
		b.reset()
	}
}
