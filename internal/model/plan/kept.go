package plan

const mostKept, mostKeptBytes = 8, 50 << 20

// AreTooMany reports whether a cache must drop the oldest of so many plans, whose SizeBytes add up
// to so much. It may always keep two: the present one, and the one before.
func AreTooMany(plans, sizeBytes int) bool {
	return plans > mostKept || (plans > 2 && sizeBytes > mostKeptBytes)
}

// SizeBytes estimates the plan's memory. Caveats take some fifty times their text, and partials can
// expand a short text to very many parts.
func (p *Plan) SizeBytes() int {
	if p.Schema == nil {
		return 0
	}
	return max(50*len(p.Schema.Text), 2*p.Schema.GraphBytes())
}
