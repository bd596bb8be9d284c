package skeleton

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestASizeClassHoldsItsRecordsWithLittleToSpare(t *testing.T) {
	rooms := map[int]int{}
	for size := 1; size < 1<<17; size++ {
		class, room := sizeClass(size)
		if again, _ := sizeClass(room); room < size || room-size > size/16 || again != class || (rooms[class] != 0 && rooms[class] != room) {
			t.Fatalf("a record of %d words has class %d and %d words, where another had %d", size, class, room, rooms[class])
		}
		rooms[class] = room
	}
}

// churn edits some vertices at random, and folds each second's edits a second later.
type churn struct {
	*Graph
	random   *rand.Rand
	revision tuple.Revision
	folding  folding
}

const churnedVertices = 500

func newChurn(t *testing.T) *churn {
	c := &churn{Graph: newGraph(0, shape{VertexBits: 24, LaneBits: 8}, 32<<20, 0), random: rand.New(rand.NewPCG(1, 2))}
	c.addBlock(0)
	c.folding = folding{follower: followerOf(t, c.Graph), builder: builder{graph: c.Graph}, due: make([]chain, 0, Overlap)}
	return c
}

func (c *churn) second(payload tuple.Payload) {
	before := c.revision
	for range 4 * churnedVertices {
		from := c.random.IntN(churnedVertices)
		c.revision++
		c.edit(Vertex(BlockSize+from), Down, Edit{Link: Link{Edge(1 + c.random.IntN(4+from/4)), payload}, remove: c.random.IntN(2) == 0}, c.revision)
	}
	c.forget(before, 0)
	c.folding.through[innerPart], c.folding.left = before, c.chains.count
	for c.folding.left > 0 {
		c.folding.takeDue()
		for _, each := range c.folding.due {
			must.Do(c.folding.foldChain(each))
		}
	}
}

func TestSteadyEditsAllocateNextToNothingAndFillTheirOwnHoles(t *testing.T) {
	c := newChurn(t)
	for range 200 {
		c.second(tuple.Payload{})
	}
	const seconds = 200
	h := &c.records[innerPart]
	used := h.used
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range seconds {
		c.second(tuple.Payload{})
	}
	runtime.ReadMemStats(&after)
	if perEdit := float64(after.TotalAlloc-before.TotalAlloc) / (seconds * 4 * churnedVertices); perEdit > 1 {
		t.Errorf("an edit and its fold allocate %.1f bytes", perEdit)
	}
	if h.used > used+h.live {
		t.Errorf("rewriting %d words %d times took the heap from %d words to %d", h.live, seconds, used, h.used)
	}
}

func TestTheTextOfAConditionOutlastsItsReading(t *testing.T) {
	c, want := newChurn(t), tuple.Payload{Caveat: "weekday", Context: `{"day": 3}`}
	var kept []tuple.Payload
	for second := range 100 {
		if second%10 == 0 {
			c.second(want)
		} else {
			c.second(tuple.Payload{})
		}
		for v := range Vertex(churnedVertices) {
			words, at := c.entry(BlockSize+v, Down)
			for _, link := range new(Scratch).Read(words, at, c.revision).Guarded {
				kept = append(kept, link.Payload)
			}
		}
	}
	for _, got := range kept {
		if got != want {
			t.Fatalf("a condition has become %+v", got)
		}
	}
	if len(kept) == 0 {
		t.Error("no condition was read")
	}
}
