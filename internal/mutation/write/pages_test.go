package write

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// paddedGraph has rows with the longest contexts from some place on, and fails a test that reads a
// page which it has not paid for.
type paddedGraph struct {
	Graph
	t                *testing.T
	memory           *budget.Budget
	rows, firstLarge int
	read             int
}

func (*paddedGraph) Pin(tuple.Revision) func() { return func() {} }

func (g *paddedGraph) Scan(_ context.Context, _ *replica.Snapshot, _ tuple.Filter, _ replica.Cursor, limit int) (page []tuple.Tuple, next replica.Cursor, _ error) {
	padding, sizeBytes := strings.Repeat("x", tuple.MaxContextBytes), 0
	for ; g.read < g.rows && len(page) < limit && sizeBytes < replica.MaxPageBytes; g.read++ {
		t := tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:ana[padded]", g.read))
		if g.read >= g.firstLarge {
			t.Context = padding
		}
		page, sizeBytes = append(page, t), sizeBytes+t.SizeBytes()+len(t.Context)
	}
	if held := g.memory.Usage().HeldBytes[budget.Writes]; held < sizeBytes {
		g.t.Errorf("a page of %d bytes was read with %d charged", sizeBytes, held)
	}
	if g.read < g.rows {
		next = "more"
	}
	return page, next, nil
}

func TestAScanPaysForEachPageBeforeItReadsIt(t *testing.T) {
	for _, firstLarge := range []int{0, 1000} {
		g := &paddedGraph{t: t, memory: budget.New(1<<30, 0), rows: 2000, firstLarge: firstLarge}
		ctx, visited := budget.NewContext(t.Context(), g.memory.Open("app", budget.Writes)), 0
		must.Do(New(g, nil).each(ctx, new(replica.Snapshot), tuple.Filter{}, pageRows, func(tuple.Tuple) error {
			visited++
			return nil
		}))
		if held := g.memory.Usage().HeldBytes[budget.Writes]; held != 0 || visited != g.rows {
			t.Errorf("%d rows were visited, and %d bytes are still charged", visited, held)
		}
	}
}
