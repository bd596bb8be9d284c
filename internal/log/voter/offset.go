package voter

import (
	"fmt"
	"time"
)

// maxOffset is the staleness that is promised for an expiry. Sound clocks differ by far less.
const maxOffset = 5 * time.Second

// Offset is how many microseconds the log's time is ahead of the voters' clocks. It is positive after they have gone
// back, and negative while the log does not follow a step ahead. Nobody can tell which of the two is then right.
type Offset int64

// Problem says why expiry cannot be judged, and what to do, or returns "".
func (o Offset) Problem() string {
	const day = int64(24 * time.Hour / time.Microsecond)
	size := max(int64(o), -int64(o))
	if size <= maxOffset.Microseconds() {
		return ""
	}
	amount := fmt.Sprintf("%d days", (size+day/2)/day) // A time.Duration cannot hold every offset.
	if size < 2*day {
		amount = (time.Duration(size) * time.Microsecond).Round(time.Second).String()
	}
	if o < 0 {
		return fmt.Sprintf("the voter's clock has jumped %s ahead of the log's time, which has not followed it. "+
			"If the clock is wrong, correct it before the voter next starts. If it is right, restart the voter, or `pemba serve`", amount)
	}
	return fmt.Sprintf("the log's time is %s ahead of the voters' clocks, and stands still until they reach it. If they are wrong, correct them. "+
		"If they are right, wait that long, or restore a backup from before they were wrong into a new cluster", amount)
}
