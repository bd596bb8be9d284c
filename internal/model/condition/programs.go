package condition

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"weak"
)

// Estimates of a program's memory, which err on the high side.
const (
	leastProgramBytes = 6 << 10
	nodeBytes         = 256
	parameterBytes    = 704
	sourceCopies      = 2
)

// preparation is a condition's program, or why it has none.
type preparation struct {
	*program
	err error
}

// longTurns holds the preparing of long expressions to a part of the cores. Each may need tens of
// megabytes meanwhile.
var longTurns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// prepared makes the condition's program, unless it has one.
func (c *Compiled) prepared() *preparation {
	if p := c.kept.Load(); p != nil {
		return p
	}
	c.preparing.Lock()
	defer c.preparing.Unlock()
	if p := c.kept.Load(); p != nil {
		return p
	}
	if len(c.source) > quickSourceBytes {
		longTurns <- struct{}{}
		defer func() { <-longTurns }()
	}
	p, sizeBytes := new(preparation), leastProgramBytes+parameterBytes*len(c.parameters)+sourceCopies*len(c.source)
	if p.program, p.err = c.prepare(); p.err == nil {
		sizeBytes += nodeBytes * p.nodes
	}
	programs.keep(c, p, sizeBytes)
	return p
}

// programCache bounds the programs of all the process's conditions. A program can take 200 times
// its text, so those of one schema could take a gigabyte. One that is dropped is made again.
type programCache struct {
	mu                   sync.Mutex
	kept                 []keptProgram
	sizeBytes, mostBytes int
}

// keptProgram does not keep its condition alive, which would keep the whole text of an old schema.
type keptProgram struct {
	of        weak.Pointer[Compiled]
	sizeBytes int
}

var programs = programCache{mostBytes: 256 << 20}

// KeepProgramsWithin sets how much memory the process may keep for evaluating conditions.
func KeepProgramsWithin(sizeBytes int) {
	programs.mu.Lock()
	defer programs.mu.Unlock()
	programs.mostBytes = sizeBytes
}

func (pc *programCache) keep(c *Compiled, p *preparation, sizeBytes int) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if pc.sizeBytes+sizeBytes > pc.mostBytes {
		pc.shrinkTo(pc.mostBytes - pc.mostBytes/8 - sizeBytes) // The slack pays for the pass.
	}
	c.kept.Store(p)
	pc.kept, pc.sizeBytes = append(pc.kept, keptProgram{weak.Make(c), sizeBytes}), pc.sizeBytes+sizeBytes
}

// shrinkTo forgets the conditions that are gone, and then drops programs at random. So evaluations
// need note nothing, and a round of more conditions than fit still finds most of those that do.
func (pc *programCache) shrinkTo(sizeBytes int) {
	pc.kept = slices.DeleteFunc(pc.kept, func(k keptProgram) bool { return k.of.Value() == nil })
	pc.sizeBytes = 0
	for _, k := range pc.kept {
		pc.sizeBytes += k.sizeBytes
	}
	for pc.sizeBytes > sizeBytes && len(pc.kept) > 0 {
		i, last := rand.IntN(len(pc.kept)), len(pc.kept)-1
		if c := pc.kept[i].of.Value(); c != nil {
			c.kept.Store(nil)
		}
		pc.sizeBytes -= pc.kept[i].sizeBytes
		pc.kept[i], pc.kept = pc.kept[last], pc.kept[:last]
	}
}
