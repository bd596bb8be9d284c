package write

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/budget"
	"quillhouse.example/pemba/internal/storage/replica"
)

// paddedGraph has 2,000 rows, with the longest contexts from some place on.
type paddedGraph struct {
	Graph
	memory     *budget.Budget
	firstLarge int
	// pageBytes is the text of the last page, and mostHeld the greatest charge at a read.
	pageBytes, mostHeld int
	reads, largestBytes int
}

const paddedRows = 2000

func (*paddedGraph) Pin(tuple.Revision) func() { return func() {} }

func (g *paddedGraph) held() int { return g.memory.Usage().HeldBytes[budget.Writes] }

func (g *paddedGraph) Scan(ctx context.Context, _ *replica.Snapshot, _ tuple.Filter, after replica.Cursor, limit int) (page []tuple.Tuple, next replica.Cursor, _ error) {
	padding := strings.Repeat("x", tuple.MaxContextBytes)
	row, _ := strconv.Atoi(string(after))
	for g.pageBytes = 0; row < paddedRows && len(page) < limit && g.pageBytes < replica.PageBytesOf(ctx); row++ {
		t := tuple.MustParse(fmt.Sprintf("doc:d%d#viewer@user:ana[padded]", row))
		if row >= g.firstLarge {
			t.Context = padding
		}
		page, g.pageBytes = append(page, t), g.pageBytes+t.SizeBytes()+len(t.Context)
	}
	g.reads, g.mostHeld, g.largestBytes = g.reads+1, max(g.mostHeld, g.held()), max(g.largestBytes, g.pageBytes)
	if row < paddedRows {
		next = replica.Cursor(strconv.Itoa(row))
	}
	return page, next, nil
}

// scan visits every row, each only while its page is charged for.
func (g *paddedGraph) scan(t *testing.T) {
	ctx, visited := budget.NewContext(t.Context(), g.memory.Open("app", budget.Writes)), 0
	must.Do(New(g, nil).each(ctx, new(replica.Snapshot), tuple.Filter{}, pageRows, func(row tuple.Tuple) error {
		if g.held() < budget.Excess(g.pageBytes) || row.Resource.ID != fmt.Sprint("d", visited) {
			t.Errorf("row %d is %s, of a page of %d bytes with %d charged", visited, row.Resource, g.pageBytes, g.held())
		}
		visited++
		return nil
	}))
	if visited != paddedRows {
		t.Errorf("%d rows were visited", visited)
	}
}

func TestAScanPaysForItsPagesByWhatTheyHold(t *testing.T) {
	for _, firstLarge := range []int{0, 32, 1000, paddedRows} {
		g := &paddedGraph{memory: budget.New(1<<30, 0), firstLarge: firstLarge}
		if g.scan(t); g.held() != 0 || g.largestBytes > 1<<20 {
			t.Errorf("%d bytes are still charged, and a page had %d", g.held(), g.largestBytes)
		}
		if firstLarge == paddedRows && g.mostHeld > 64<<10 {
			t.Errorf("a scan of short rows took %d bytes", g.mostHeld)
		}
	}
}

func TestAScanWaitsForRoomWithoutItsPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		free := &paddedGraph{memory: budget.New(1<<30, 0)}
		free.scan(t)
		g := &paddedGraph{memory: budget.New(1<<30, 0)}
		other := g.memory.Open("app", budget.Writes)
		for isFull := false; !isFull; {
			isFull = other.Spare(64<<10) != nil
		}
		go func() {
			synctest.Wait()
			other.Close()
		}()
		if g.scan(t); g.reads != free.reads+1 {
			t.Errorf("it read %d pages, and %d with room to spare", g.reads, free.reads)
		}
	})
}
