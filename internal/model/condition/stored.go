package condition

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	fast "github.com/planetscale/vtprotobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/structpb"
)

const (
	// The process keeps up to keptContexts stored contexts decoded, of at most keptContextBytes each.
	keptContexts, keptContextBytes = 256, 128
	// One decoding in keptShare is kept, so contexts that never recur cost hardly more.
	keptShare = 16
)

// storedContext is immutable.
type storedContext struct {
	encoded string
	fields  map[string]*structpb.Value
}

// Many relationships have the same context, and decoding it takes as long as evaluating a simple condition.
var (
	storedContexts [keptContexts]atomic.Pointer[storedContext]
	storedSeed     = maphash.MakeSeed()
)

// decode returns the fields of a stored context, which must not be changed.
func decode(stored string) (map[string]*structpb.Value, error) {
	if stored == "" {
		return nil, nil
	}
	place := &storedContexts[maphash.String(storedSeed, stored)%keptContexts]
	if kept := place.Load(); kept != nil && kept.encoded == stored {
		return kept.fields, nil
	}
	var context structpb.Struct
	if err := (*fast.Struct)(&context).UnmarshalVT([]byte(stored)); err != nil {
		return nil, fmt.Errorf("decode a stored caveat context: %w", err)
	}
	if len(stored) <= keptContextBytes && rand.N(keptShare) == 0 {
		place.Store(&storedContext{strings.Clone(stored), context.Fields}) // The text may lie in a far larger array.
	}
	return context.Fields, nil
}
