package voter

import (
	"math"

	"quillhouse.example/pemba/internal/model/change"
)

// Lane is a class of proposals by weight. At every hop from a node to the log each lane has its own queue, and its
// own window: the weight that may be under way beyond that hop. So large proposals wait where they are, no queue of
// them delays a smaller one, and they enter the log no faster than nodes apply them.
type Lane int

// The lanes. An ordinary write is Small, and one of a thousand ordinary relationships is Medium.
const (
	Small Lane = iota
	Medium
	Large
	Lanes
)

var lanes = [Lanes]struct{ mostBytes, windowBytes int }{
	Small:  {8 << 10, 64 << 20}, // At the log's peak rate that is nearly a lease, so a slow node holds back no ordinary write.
	Medium: {1 << 20, 48 << 20}, // The leader may hear only after a second that a record is applied. This is 200,000 updates.
	Large:  {math.MaxInt, 16 << 20},
}

// updateBytes is what applying an update costs a node, in the bytes that it could take in for the same.
const updateBytes = 128

// WeightBytes returns what a proposal costs to carry and apply.
func WeightBytes(p *change.Proposal) int { return p.SizeBytes() + updateBytes*len(p.Updates) }

// LaneOf returns the lane for a proposal of a weight.
func LaneOf(weightBytes int) (l Lane) {
	for weightBytes > lanes[l].mostBytes {
		l++
	}
	return l
}

// WindowBytes is the lane's window. A proposal that is larger goes alone.
func (l Lane) WindowBytes() int { return lanes[l].windowBytes }

func (l Lane) admits(underWayBytes, weightBytes int) bool {
	return underWayBytes == 0 || underWayBytes+weightBytes <= l.WindowBytes()
}
