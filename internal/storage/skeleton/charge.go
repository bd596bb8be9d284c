package skeleton

import (
	"fmt"
	"runtime"
)

// The graph's Bytes count what lasts. The memory that its upkeep takes for a time is bounded in one
// of two ways: a goroutine works on a piece at a time, and whatever may be larger is charged first.
const (
	// pieceBytes is about the most of records that one goroutine prepares, saves or decodes at once.
	pieceBytes = 256 << 10
	// A goroutine that reads holds about workerBytes, with its page of relationships. Together they
	// take at most a workerShare of the budget, but there may always be leastWorkers.
	workerBytes, workerShare, leastWorkers = 4 << 20, 16, 4
	// Charges may take the graphs past their budget by a chargeShare of it, and leastChargeBytes.
	// That is enough to label a graph of nothing but groups.
	chargeShare, leastChargeBytes = 2, 16 << 20
	// The node hears of a charge in steps of chargeStepBytes.
	chargeStepBytes = 1 << 20
)

var errNoRoom = fmt.Errorf("%w, with the memory that its upkeep needs", errFull)

// workers returns how many goroutines may share a job in a budget.
func workers(maxBytes int) int {
	return min(runtime.GOMAXPROCS(0), max(maxBytes/workerShare/workerBytes, leastWorkers))
}

// charge is the memory that one piece of work holds beside the graphs. One goroutine at a time uses it.
type charge struct {
	keeper    *Keeper
	sizeBytes int
}

// resize fails with errNoRoom, and changes nothing, if the charge would grow and there is no room.
func (c *charge) resize(sizeBytes int) error {
	k, grownBytes := c.keeper, int64(sizeBytes-c.sizeBytes)
	mostBytes := int64(k.config.MaxBytes + k.config.MaxBytes/chargeShare + k.leastChargeBytes)
	if all := k.chargedBytes.Add(grownBytes); grownBytes > 0 && all+k.sizeBytes.Load() > mostBytes {
		k.chargedBytes.Add(-grownBytes)
		return errNoRoom
	}
	if sizeBytes/chargeStepBytes != c.sizeBytes/chargeStepBytes {
		k.reserve()
	}
	c.sizeBytes = sizeBytes
	return nil
}

func (c *charge) release() { _ = c.resize(0) } // Only growth can fail.

// sharesRoom is the writer's. It reports whether another graph, edits or charges take so much that
// a charge's failure says nothing about the data.
func (f *follower) sharesRoom() bool {
	k := f.keeper
	othersBytes := int(k.sizeBytes.Load()+k.chargedBytes.Load()) - f.reservedBytes + f.graph.editsBytes()
	return othersBytes > k.config.MaxBytes/pileShare
}

// reserve tells the node how much memory its lists must leave.
func (k *Keeper) reserve() { k.config.Reserve(int(k.sizeBytes.Load() + k.chargedBytes.Load())) }
