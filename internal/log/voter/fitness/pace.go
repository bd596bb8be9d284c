package fitness

import (
	"maps"
	"slices"
	"time"
)

const (
	// memoryTime is how long a delay is remembered, at least. It is forgotten within twice that.
	memoryTime = 2500 * time.Millisecond
	// noiseTime is a difference between two delays that means nothing.
	noiseTime = 250 * time.Millisecond
	// worryingPace is worth an operator's attention in any voter.
	worryingPace = time.Second
	// stepsInProof bounds how many trips to a majority's disks a sound leader's proof waits for: the commit under way,
	// the next, the probe, and the follower's own syncs.
	stepsInProof = 5
)

func muchSlower(delay, than time.Duration) bool { return delay > 2*than+noiseTime }

// record is what is remembered of a peer.
type record struct {
	delay  peak
	intake intake
}

// peak is the longest of the recent delays. Loss and a lack of CPU delay only some messages, so a mean would hide them.
type peak struct {
	period            int
	current, previous time.Duration
}

func (p *peak) add(delay, now time.Duration) {
	if period := int(now / memoryTime); period != p.period {
		p.period, p.previous, p.current = period, p.current, 0
	}
	p.current = max(p.current, delay)
}

func (p *peak) get() time.Duration { return max(p.current, p.previous) }

// intake holds readings of Peer.ReceivedBytes, from the newest that is a second old.
type intake []reading

type reading struct {
	at    time.Duration
	bytes int64
}

func (in *intake) add(r reading) {
	*in = append(*in, r)
	for len(*in) > 1 && r.at-(*in)[1].at >= time.Second {
		*in = (*in)[1:]
	}
}

func (in *intake) lastSecond() int { return int((*in)[len(*in)-1].bytes - (*in)[0].bytes) }

// measure remembers a view's delays and counts.
func (j *Judge) measure(v View) {
	if j.peers == nil {
		j.peers = map[uint64]*record{}
	}
	maps.DeleteFunc(j.peers, func(id uint64, _ *record) bool {
		return !slices.ContainsFunc(v.Peers, func(p Peer) bool { return p.ID == id })
	})
	j.syncTime.add(v.SyncTime, v.Now)
	var paces []time.Duration
	for _, p := range v.Peers {
		if j.peers[p.ID] == nil {
			j.peers[p.ID] = new(record)
		}
		j.peers[p.ID].delay.add(p.Delay, v.Now)
		j.peers[p.ID].intake.add(reading{v.Now, p.ReceivedBytes})
		if p.Pace > 0 {
			paces = append(paces, p.Pace)
		}
	}
	j.pace, _ = j.paceWithout(v, 0)
	j.tripToMajority, _ = j.tripWithout(v, 0)
	paces = append(paces, j.pace)
	slices.Sort(paces)
	j.usualPace = paces[(len(paces)-1)/2]
}

// paceWithout is tripWithout, but counts this voter's own disk too.
func (j *Judge) paceWithout(v View, excluded uint64) (time.Duration, bool) {
	trip, possible := j.tripWithout(v, excluded)
	if !possible {
		return 0, false
	}
	return max(trip, j.syncTime.get(), time.Millisecond), true
}

// tripWithout returns how long this voter would take to reach the other disks of a majority that leaves one peer out,
// or false if it hears no such majority.
func (j *Judge) tripWithout(v View, excluded uint64) (time.Duration, bool) {
	delays := []time.Duration{0}
	for id, p := range j.peers {
		if id != excluded {
			delays = append(delays, p.delay.get())
		}
	}
	if len(delays) < v.quorum() {
		return 0, false
	}
	slices.Sort(delays)
	return delays[v.quorum()-1], true
}

// Pace returns how long this voter has lately taken, at worst, to reach its own disk and those of a majority.
// It is zero if no majority is heard.
func (j *Judge) Pace() time.Duration { return j.pace }

// Sluggish reports whether a peer has lately answered much more slowly than voters usually reach a majority.
func (j *Judge) Sluggish(peer uint64) bool { return muchSlower(j.Delay(peer), j.usualPace) }

// Delay returns the longest that a peer has lately taken, or zero if that is unknown.
func (j *Judge) Delay(peer uint64) time.Duration {
	if p := j.peers[peer]; p != nil {
		return p.delay.get()
	}
	return 0
}

// Weakness says in what way a voter is much slower than the others.
type Weakness int

// The weaknesses. Voters tell them to nodes, so their numbers are fixed.
const (
	None Weakness = iota
	// SlowDisk means that its syncs take long.
	SlowDisk
	// SlowTrips means that its pings take long: its links have delay or loss, or it is short of CPU.
	SlowTrips
	// NarrowLinks means that it is on probation, and has failed its last trial.
	NarrowLinks
)

// Weakness returns this voter's own. A small one counts only if it has cost the voter the lead.
func (j *Judge) Weakness() Weakness {
	switch {
	case j.pace == 0, j.pace < worryingPace && !j.probation.active:
		return None
	case muchSlower(j.syncTime.get(), j.tripToMajority):
		return SlowDisk
	case j.probation.active && j.trials.failed: // The trial may have slowed its pings too.
		return NarrowLinks
	case muchSlower(j.pace, j.usualPace):
		return SlowTrips
	}
	return None
}
