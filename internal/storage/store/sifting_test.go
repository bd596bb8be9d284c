package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/row"
)

func TestOnlyAScanThatPassesOverManyRowsWaitsForATurn(t *testing.T) {
	t.Parallel()
	s := groupsStore(t)
	writeRange(s, viewer, 0, 2*siftedRows, false)
	scan := func(ctx context.Context, prefix string) error {
		return s.Scan(ctx, tuple.Filter{ResourceType: "doc", ResourceIDPrefix: prefix}, allSlots, s.Applied(), nil, func(row.Position, tuple.Tuple) bool { return true })
	}
	if err := scan(t.Context(), "none"); err != nil || len(s.sifting) > 0 {
		t.Fatalf("a scan gave %v, and kept %d turns", err, len(s.sifting))
	}
	for range cap(s.sifting) {
		s.sifting <- struct{}{}
	}
	if err := scan(t.Context(), "plan"); err != nil {
		t.Error("a scan that finds what it examines gave", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := scan(ctx, "none"); !errors.Is(err, context.DeadlineExceeded) {
		t.Error("a scan that had no turn gave", err)
	}
}
