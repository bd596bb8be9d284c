package feed

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/log/feed/message"
	"quillhouse.example/pemba/internal/log/feed/relay"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// A voter that has just restarted sends its first frame under the last epoch's name, and confirms the next.
func TestAFrameOfAnEarlierEpochIsNoReasonToRestart(t *testing.T) {
	for name, want := range map[string]struct {
		oldFrames int64
		logged    bool
	}{"once": {1, false}, "for long": {1000, true}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				var frames atomic.Int64
				lineage := func() message.ClusterName {
					if frames.Add(1) <= want.oldFrames {
						return message.ClusterName{1}
					}
					return c.voters["us-east"].Lineage()
				}
				upstream, own := c.listen("upstream", "us-east"), c.listen("node", "us-east")
				defer upstream.Close()
				defer own.Close()
				upstream.HandleStream(message.RecordsService, func(ctx context.Context, s *mesh.Stream) {
					relay.Push(ctx, s, &c.nodeIn("us-east").window, lineage, func(context.Context, string) {})
				})
				var output strings.Builder
				client := Connect(Config{Endpoint: own, Region: "us-east", Voters: []string{"us-east"}, Logger: slog.New(slog.NewTextHandler(&output, nil))})
				ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
				defer cancel()
				s := &subscription{addr: "upstream"}
				(&subscriptions{client: client}).keep(ctx, s)
				client.Close()
				text := output.String()
				if strings.Contains(text, "restart the node") || strings.Contains(text, "not receiving") != want.logged {
					c.Errorf("the node logged %q", text)
				}
				if received := s.head.Load() != 0; received == want.logged {
					c.Errorf("the node took records: %v", received)
				}
			})
		})
	}
}
