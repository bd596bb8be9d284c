package voter

import (
	"cmp"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/fitness"
	"quillhouse.example/pemba/internal/model/change"
)

const (
	// hungTime is how long a sync takes on a disk that is Hung, however slow the others are.
	hungTime = 10 * time.Second
	// A voter is Slow if it takes longQueuedTime more than its distance explains, or queuedTime and much more than the others.
	queuedTime, longQueuedTime = 500 * time.Millisecond, 2 * time.Second
)

// Impairment says how far a voter is from doing its part in a majority. A voter that answers pings may be of no use,
// so whatever relies on one asks core.impairment, and puts up with no more than this:
//
//	Able       a voter that gets a vote, or on which the log is to rest while another is stopped
//	Slow       one whose nodes the window of writes waits for, and one that may be waited for as the source of a copy
//	Unvouched  one that keeps its vote in a long outage
//
// A removal may not leave the best majority more impaired than it was.
type Impairment uint8

// The impairments, from none to the worst. Voters tell them to nodes, so their numbers are fixed.
const (
	Able Impairment = iota
	// Full has too little disk space for some writes, which a majority that needs it refuses.
	Full
	// Slow has a disk or links that are much slower than the others'.
	Slow
	// Unvouched has restarted, and not yet recovered.
	Unvouched
	// Hung has a disk that does not answer, or only so late that the log goes on without it.
	Hung
	// Absent does not answer, or is no member.
	Absent
)

// String completes a sentence that begins with the voter's name.
func (i Impairment) String() string {
	return [...]string{
		Able: "works", Full: "is short of disk space", Slow: "is slow or behind", Unvouched: "has not recovered from its restart",
		Hung: "has a disk that does not answer", Absent: "does not answer",
	}[min(i, Absent)]
}

// impairment judges this voter or another.
func (c *core) impairment(id uint64) Impairment {
	recovered, syncTime, least, slow := c.life.Sound(), c.syncTime(), c.room.Least(), c.fitness.Weakness() != fitness.None
	if id != c.id {
		p := c.peers[id]
		if !c.healthy(p) {
			return Absent
		}
		recovered, syncTime, least = c.sound(p), p.report.SyncTime, p.report.Least
		queued := c.fitness.Delay(id) - p.distance.get()
		slow = p.doubted || queued > longQueuedTime || (queued > queuedTime && c.fitness.Sluggish(id))
	}
	switch {
	case !c.life.Membership().Has(id):
		return Absent
	case c.hangs(syncTime):
		return Hung
	case !recovered:
		return Unvouched
	case slow:
		return Slow
	case least != change.Adding:
		return Full
	}
	return Able
}

func (c *core) hangs(syncTime time.Duration) bool {
	if syncTime <= slowDiskTime {
		return false
	}
	others, known := c.majoritysSyncTime()
	return syncTime > hungTime || (known && 2*others < syncTime)
}

// followersImpairment is impairment, with what only the leader knows.
func (c *core) followersImpairment(id uint64) Impairment {
	if id != c.id && !c.keepsUp(id) {
		return max(c.impairment(id), Slow)
	}
	return c.impairment(id)
}

// weakestNeeded returns the most impaired voter of a membership's best majority. Only the leader knows.
func (c *core) weakestNeeded(r membership) (name string, _ Impairment) {
	voters := slices.DeleteFunc(slices.Clone(r.List), func(s memberState) bool { return !s.Voting() })
	slices.SortStableFunc(voters, func(a, b memberState) int {
		return cmp.Compare(c.followersImpairment(a.ID()), c.followersImpairment(b.ID()))
	})
	weakest := voters[r.Quorum()-1]
	return weakest.Name, c.followersImpairment(weakest.ID())
}
