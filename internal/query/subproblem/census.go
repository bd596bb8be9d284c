package subproblem

const (
	// A census samples one object in sampleShare.
	sampleShare = 256
	// Searches are given up once they have passed leastRepeats sets again, unless a walk of over mostWalked would follow.
	leastRepeats, mostWalked = 1 << 16, 1 << 20
)

// Census estimates how often some searches have passed the same sets. The zero value has seen none.
type Census struct {
	seen    map[Set]struct{}
	repeats int
}

func (c *Census) note(set Set) {
	if c == nil || set.ID.Lo%sampleShare != 0 {
		return
	}
	if _, seen := c.seen[set]; seen {
		c.repeats++
		return
	}
	if c.seen == nil {
		c.seen = map[Set]struct{}{}
	}
	c.seen[set] = struct{}{}
}

// FavoursWalk reports whether the searches have mostly repeated each other, which a walk would not.
func (c *Census) FavoursWalk() bool {
	return c.repeats > max(leastRepeats/sampleShare, len(c.seen)) && len(c.seen) < mostWalked/sampleShare
}
