package skeleton

import (
	"context"
	"errors"
	"math/bits"

	"quillhouse.example/pemba/internal/platform/pause"
)

// Numbers are never reused, so an object that has lost its last link stays, and takes deadBytes.
// A graph counts those, and asks for a successor while there is still room to read one.
const deadBytes = 30

var errGarbage = errors.New("many of its objects have no relationships left")

// garbage is a graph's account of its dead objects.
type garbage struct {
	// Dead is the last count. Lost counts the links and edits that have gone since, which is about
	// the most that may have died.
	Dead, Lost int
}

// allowedDead returns how many dead objects a graph had better keep, if it may take so much room.
func (g *Graph) allowedDead(roomBytes int) int {
	liveBytes := g.Bytes - g.editsBytes() - g.Dead*deadBytes
	// A reading costs as much as the live objects take, so that is what it must gain a good part of.
	allowedBytes := max(liveBytes/2, roomBytes/16)
	if spareBytes := roomBytes - 2*liveBytes; spareBytes > liveBytes/8 {
		return min(allowedBytes, spareBytes) / deadBytes
	}
	// A successor would end this graph. So it waits until the dead would soon cost it its subjects.
	return max((roomBytes-liveBytes)/4*3, liveBytes/16) / deadBytes
}

// allowedDead is the writer's.
func (f *follower) allowedDead() int { return f.graph.allowedDead(f.roomBytes) }

// keepCountingDead counts them whenever there may be too many, until the graph is given up.
func (f *follower) keepCountingDead() error {
	for pause.For(f.ctx, tick) {
		if err := unlessOvertaken(f.countDeadIfDue()); err != nil {
			return err
		}
	}
	return f.ctx.Err()
}

func (f *follower) countDeadIfDue() error {
	g := f.graph
	var numbered census
	var t ticket
	var lost int
	var hasSubjects bool
	err := f.write(func() {
		if g.Lost == 0 || f.awaitsLinks() || f.spent.Load() {
			return
		}
		if allowed := f.allowedDead(); g.Dead+g.Lost > allowed && g.Lost > allowed/4 {
			numbered, t = (&description{Banks: g.savedBanks()}).census(), f.ticket(&f.premises.part[subjectPart])
			lost, hasSubjects = g.Lost, f.keepsSubjects
		}
	})
	if numbered == nil {
		return err
	}
	dead := g.countDead(t.ctx, numbered, hasSubjects, f.keeper.config.Pacer())
	return f.install(t, func() error {
		if !f.awaitsLinks() { // Otherwise some objects may only be waiting for their links.
			g.garbage = garbage{Dead: dead, Lost: g.Lost - lost}
		}
		return nil
	})
}

// countDead only reads the graph. Without subjects it leaves out the objects that are only those, whose links may come back.
func (g *Graph) countDead(ctx context.Context, numbered census, hasSubjects bool, pace func()) (dead int) {
	linked := make([]uint64, len(numbered)*BlockSize/64)
	mark := func(v Vertex) {
		if int(v/64) < len(linked) {
			linked[v/64] |= 1 << (v % 64)
		}
	}
	for block := range numbered.blocks {
		first, end := numbered.span(block)
		for d := range directions {
			if g.entryPage(first, d).Load() == nil || ctx.Err() != nil {
				continue
			}
			pin := g.readers.Pin()
			for v := first; v < end; v++ {
				if _, at := g.entry(v, d); !at.IsEmpty() {
					mark(v)
					g.eachEverPinned(v, d, mark)
				}
			}
			pin.Release()
			pace()
		}
	}
	for block := range numbered.blocks {
		if first, end := numbered.span(block); hasSubjects || g.entryPage(first, Down).Load() != nil {
			dead += int(end - first)
			for _, word := range linked[first/64:][:BlockSize/64] {
				dead -= bits.OnesCount64(word)
			}
		}
	}
	return max(dead, 0)
}
