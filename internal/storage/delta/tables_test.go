package delta

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/storage/row"
)

func allocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestANewTableCostsTheSameHoweverManyThereAre(t *testing.T) {
	const types = 10_000
	random, rows := rand.New(rand.NewPCG(71, 3)), NewRows()
	var want [][]byte
	add := func(n int) {
		p := position(7, fmt.Sprint("tenant", n, "/doc"), 1, 1)
		rows.Add(Row{Revision: 1, Position: p}, Row{Revision: 2, Position: p})
		want = append(want, p[:row.TableLen(p)])
	}
	order := random.Perm(types)
	used := allocatedBytes(func() {
		for _, n := range order[:types-100] {
			add(n)
		}
	})
	if used > types*2<<10 {
		t.Errorf("a table took %d bytes", used/types)
	}
	earlier := rows.Tables()
	kept := slices.Clone(earlier)
	for _, n := range order[types-100:] {
		if add(n); random.IntN(5) == 0 {
			rows.Tables()
		}
	}
	slices.SortFunc(want, bytes.Compare)
	if !slices.EqualFunc(rows.Tables(), want, bytes.Equal) || !slices.EqualFunc(earlier, kept, bytes.Equal) {
		t.Error("the tables are wrong, or a reader's list has changed")
	}
}

func TestFingerprintsAreNotCopiedAsTheyGrow(t *testing.T) {
	random := rand.New(rand.NewPCG(71, 4))
	all := make([]uint64, ident.Slots*10)
	for i := range all {
		all[i] = random.Uint64()
	}
	var p prints
	pieces := make([]piece, 0, len(all))
	used := allocatedBytes(func() {
		for rest := all; len(rest) > 0; {
			n := min(random.IntN(60), len(rest))
			p.add(rest[:n])
			pieces, rest = append(pieces, piece{printed: uint16(n)}), rest[n:]
		}
	})
	if size := len(all) * fingerprintBytes; used > uint64(size*3/2) || p.capacity < len(all) {
		t.Errorf("%d bytes of fingerprints took %d, and count as %d", size, used, p.capacity*fingerprintBytes)
	}
	reader := printReader{prints: p}
	for i, piece := range pieces {
		if got := reader.next(piece); !slices.Equal(got, all[:piece.printed]) {
			t.Fatalf("piece %d has the fingerprints %v", i, got)
		}
		all = all[piece.printed:]
	}
}
