package plan

// A plan takes some fifty times the memory of its schema's text.
const mostKept, mostKeptTextBytes = 8, 1 << 20

// AreTooMany reports whether a cache must drop the oldest of so many plans, whose schemas have so much text in all.
// It may always keep two: the present one, and the one before.
func AreTooMany(plans, textBytes int) bool {
	return plans > mostKept || (plans > 2 && textBytes > mostKeptTextBytes)
}

// TextBytes is the length of the plan's schema.
func (p *Plan) TextBytes() int {
	if p.Schema == nil {
		return 0
	}
	return len(p.Schema.Text)
}
