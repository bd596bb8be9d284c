package keyindex

import (
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
)

// Gap is the revisions whose keys an index may lack: those above After, up to Through. It has all the others.
// The zero Gap is empty.
type Gap struct {
	// After is zero where version 6 noted the gap.
	After   tuple.Revision
	Through tuple.Revision
	// Uptime is the log's at Through, or later. A day after that, none of the missing keys would count.
	Uptime time.Duration
}

// Empty reports whether no key is lacking.
func (g Gap) Empty() bool { return g.Through <= g.After }

// Overlap returns what two indexes would still lack together.
func (g Gap) Overlap(other Gap) Gap {
	if g.After = max(g.After, other.After); other.Through < g.Through {
		g.Through, g.Uptime = other.Through, other.Uptime
	}
	if g.Empty() {
		return Gap{}
	}
	return g
}

// Within reports whether another gap has all of this one.
func (g Gap) Within(other Gap) bool {
	return g.Empty() || (other.After <= g.After && g.Through <= other.Through)
}

// span returns the least gap that has both.
func (g Gap) span(other Gap) Gap {
	if g.Empty() {
		return other
	}
	return Gap{min(g.After, other.After), max(g.Through, other.Through), max(g.Uptime, other.Uptime)}
}
