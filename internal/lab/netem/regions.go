package netem

import (
	"slices"
	"time"
)

// Regions returns the names of the regions that a local cluster imitates.
func Regions() []string {
	return []string{"us-east", "us-west", "eu-west", "eu-north", "asia-east"}
}

// RoundTrip returns the round trip between two regions. It is zero inside a region, and for an unknown one.
func RoundTrip(a, b string) time.Duration {
	millis := [5][5]int{
		{0, 65, 75, 105, 150},
		{65, 0, 130, 150, 100},
		{75, 130, 0, 40, 150},
		{105, 150, 40, 0, 150},
		{150, 100, 150, 150, 0},
	}
	i, j := slices.Index(Regions(), a), slices.Index(Regions(), b)
	if i < 0 || j < 0 {
		return 0
	}
	return time.Duration(millis[i][j]) * time.Millisecond
}
