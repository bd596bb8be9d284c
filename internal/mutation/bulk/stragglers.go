package bulk

import (
	"time"

	"quillhouse.example/pemba/internal/platform/peers"
)

// An import waits for a node that it could do without, because one that misses its partition serves nothing until it has
// fetched it. But it waits only for a multiple of the time that the others took, so that a load which slows them all
// leaves nobody behind.
var (
	// A busy node may rightly be many times as slow as an idle one, since imports give way to its checks.
	usualPatience = peers.Patience{Factor: 16, Margin: 2 * time.Second}
	// latePatience is for a node that an import has gone on without within lateTime.
	latePatience = peers.Patience{Factor: 3, Margin: 500 * time.Millisecond}
)

const lateTime = 2 * time.Minute

// allowance returns how long in all a node may hold up work that has taken the others the given time. Each level of
// relays below the node adds to it, so that a straggler is given up by the nearest, and costs no other node its partition.
func allowance(othersTook time.Duration, levels int, late bool) time.Duration {
	patience := usualPatience
	if late {
		patience = latePatience
	}
	return time.Duration(levels)*usualPatience.Margin + patience.Beside(othersTook)
}
