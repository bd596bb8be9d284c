package main

import (
	"cmp"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/lab/bench/report"
)

const (
	// longestBacklog bounds how far back a check's stall is sought.
	longestBacklog = 500 * time.Millisecond
	// leastStall is the least that counts as a cause.
	leastStall = 3 * time.Millisecond
	noStall    = "queueing, with no stall"
)

// core is the samples of a core that belongs to one node or generator.
type core struct {
	owner   report.Usage
	samples []sample
	// usual is the share of all samples that each kind of the owner's background work took.
	usual map[string]float64
}

func newCore(owner report.Usage, samples []sample) core {
	c := core{owner, samples, map[string]float64{}}
	for _, s := range samples {
		if s.pid == owner.PID && s.work != "" {
			c.usual[s.work] += 1 / float64(len(samples))
		}
	}
	return c
}

// coresOf returns the cores that were busy with one node or generator for most of the time that they were busy.
func coresOf(samples map[int][]sample, processes []report.Usage) (cores []core) {
	for _, some := range samples {
		counts := map[int]int{}
		for _, s := range some {
			counts[s.pid]++
		}
		for _, p := range processes {
			if carries := p.Role == report.RoleNode || p.Role == report.RoleGenerator; carries && p.PID != 0 && 2*counts[p.PID] > len(some)-counts[0] {
				cores = append(cores, newCore(p, some))
			}
		}
	}
	return cores
}

// stalls adds up what kept a core from its checks, from when it was last idle before some were due until they were answered.
// A check also waits for the stalls before it, until the core has caught up. Work counts only beyond its usual share:
// steady work, such as applying the log, would otherwise outweigh the stall that began a long backlog.
func (c *core) stalls(slow report.SlowChecks) map[string]time.Duration {
	first, _ := slices.BinarySearchFunc(c.samples, slow.Due, func(s sample, at time.Duration) int { return cmp.Compare(s.at, at) })
	for first = max(first, 1); first > 1 && c.samples[first-1].pid != 0 && slow.Due-c.samples[first-1].at < longestBacklog; {
		first--
	}
	causes := map[string]time.Duration{}
	var spanned time.Duration
	for i := first; i < len(c.samples) && c.samples[i-1].at < slow.Due+slow.Longest; i++ {
		s, last := c.samples[i], c.samples[i-1]
		spanned += period
		// A virtual core that is not running takes no samples. Neither may an idle one.
		if missed := s.at - last.at - period; missed > period && last.pid != 0 {
			causes["the host"] += missed
		}
		if s.pid != 0 && s.pid != c.owner.PID {
			causes["another process"] += period
		} else if s.pid != 0 && s.work != "" {
			causes[s.work] += period
		}
	}
	for work, share := range c.usual {
		causes[work] -= time.Duration(share * float64(spanned))
	}
	return causes
}

// blame returns the longest stall that some slow checks can have met. The Go client does not say which node answered,
// so that is the longest on any of their region's nodes and generators.
func blame(cores []core, slow report.SlowChecks) string {
	blamed, longest := noStall, max(leastStall, slow.Longest/4)-1
	for _, c := range cores {
		if c.owner.Region != "" && c.owner.Region != slow.Region {
			continue
		}
		for cause, took := range c.stalls(slow) {
			if cause = c.owner.Role + ": " + cause; took > longest || (took == longest && cause < blamed) {
				blamed, longest = cause, took
			}
		}
	}
	return blamed
}
