package write

import (
	"testing"

	"quillhouse.example/pemba/internal/model/tuple"
)

func BenchmarkAsFirstSent(b *testing.B) {
	d := Deletion{Filter: tuple.Filter{ResourceType: "doc"}, IdempotencyKey: IdempotencyKey{Key: "round-2"}}
	d.AsFirstSent(b.Context(), [8]byte{}, tuple.Revision(b.N))
}
