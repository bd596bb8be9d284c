package sequence

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"quillhouse.example/pemba/internal/model/format"
)

func TestRecordsArePackedOnlyWhereEveryVoterCanAffordIt(t *testing.T) {
	for name, c := range map[string]struct {
		level             format.Level
		size, randomBytes int
		packed            bool
	}{
		"ordinary":       {format.Level4, 60_000, 20_000, true},
		"an old format":  {format.Level3, 60_000, 20_000, false},
		"small":          {format.Level4, 600, 200, false},
		"large":          {format.Level4, mostPackedBytes + 1, mostPackedBytes / 2, false},
		"incompressible": {format.Level4, 60_000, 60_000, false},
		"nearly empty":   {format.Level4, 60_000, 100, false},
	} {
		b := &Batch{Format: c.level, Records: make([]byte, c.size)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(b.Records[:c.randomBytes]) // It never fails.
		b.pack(nil)
		entry := b.Encode()
		got, err := DecodeBatch(entry)
		if err != nil || !bytes.Equal(got.Records, b.Records) || (len(entry) < c.size) != c.packed {
			t.Errorf("%s: %d bytes became an entry of %d, and were read with error %v", name, c.size, len(entry), err)
		}
		if _, err := DecodeBatch(entry[:len(entry)-1]); c.packed && err == nil {
			t.Errorf("%s: packed records that were cut short were read", name)
		}
	}
}
