package replica

import (
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestASchemaThatTheProcessCannotHoldStopsTheNodeWithItsSize(t *testing.T) {
	withTypes := func(count int) (text string) {
		for i := range count {
			text += fmt.Sprintf("definition type_%d {}\n", i)
		}
		return text
	}
	small, large := withTypes(10), withTypes(1000)
	loaded := must.Get(schema.Load(large))
	for name, c := range map[string]struct {
		acceptedBytes, spareBytes int
		// texts are those of revision 2, then 3, and then 1.
		texts []string
		// The first so many compile.
		compiled int
	}{
		"it fits":                    {spareBytes: loaded.HeldBytes(), texts: []string{large}, compiled: 1},
		"it does not":                {spareBytes: loaded.HeldBytes() - 1, texts: []string{large}},
		"not beside the last":        {spareBytes: loaded.HeldBytes() * 3 / 2, texts: []string{large, large}, compiled: 1},
		"this node would accept it":  {acceptedBytes: loaded.PreparingBytes(), texts: []string{large, large}, compiled: 2},
		"a call pays for a past one": {spareBytes: loaded.HeldBytes() / 2, texts: []string{small, small, large}, compiled: 3},
	} {
		cache := schemaCache{room: schemaRoom{acceptedBytes: c.acceptedBytes, processBytes: idleBytes + c.spareBytes}}
		for i, text := range c.texts {
			_, err := cache.compile([]tuple.Revision{2, 3, 1}[i], text)
			isExplained := err != nil && strings.HasPrefix(err.Error(), "this node needs about 4") && strings.Contains(err.Error(), "limit of at least 34")
			if (i < c.compiled && err != nil) || (i >= c.compiled && !isExplained) {
				t.Errorf("%s: schema %d: %v", name, i, err)
			}
		}
	}
}
