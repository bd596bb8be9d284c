package publisher

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

func TestThePushGapGrowsWithTheCluster(t *testing.T) {
	gap := pushGap{countNodes: countBytes}
	for i, c := range []struct {
		nodes int
		want  time.Duration
	}{{25, shortestPushGap}, {200, 20 * time.Millisecond}, {1000, message.LongestPushGap}, {40, shortestPushGap}} {
		if gap.follow(change.Checkpoint{PlacementRevision: tuple.Revision(i + 1), Placement: make([]byte, c.nodes)}); gap.get(0) != c.want {
			t.Errorf("with %d nodes the gap is %v, want %v", c.nodes, gap.get(0), c.want)
		}
	}
}
