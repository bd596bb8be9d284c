package voter

import (
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/knownbug"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/format"
)

// The other voters' links could carry the load, but not three times what the leader delivers.
func TestALeaderThatCannotCarryTheLoadGivesWayToOneThatCan(t *testing.T) {
	knownbug.Expect(t, "slow-leader-is-kept", "still leads", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			g.raiseFormat(format.Oldest)
			time.Sleep(10 * time.Second)
			slow, others := g.split()
			g.slowUplink(slow, netem.Slowness{BytesPerSecond: 160_000})
			for _, h := range others {
				g.slowUplink(h, netem.Slowness{BytesPerSecond: 260_000})
			}
			term := slow.term()
			defer g.keepWriting(slow, 10_000)()
			if time.Sleep(30 * time.Second); slow.term() == term && others[0].Status().Late {
				g.Error("commits are late, and the slow voter still leads")
			}
		})
	})
}

// The successor's links carry a tenth more than the load needs, and nothing eases the load while it catches up.
func TestASuccessorWithLittleToSpareWorksOffItsBacklog(t *testing.T) {
	knownbug.Expect(t, "slow-leader-is-kept", "still trails", func(t *testing.T) {
		withGroup(t, 3, func(g *group) {
			g.raiseFormat(format.Oldest)
			time.Sleep(10 * time.Second)
			slow, others := g.split()
			for _, h := range g.hosts {
				g.slowUplink(h, netem.Slowness{BytesPerSecond: 220_000})
			}
			defer g.keepWriting(others[0], 10_000)()
			heal := g.cut([]*host{slow}, others)
			time.Sleep(12 * time.Second)
			heal()
			time.Sleep(30 * time.Second)
			for _, h := range g.hosts {
				if lag := time.Since(h.Checkpoint().Time.UTC()); lag > backlogTime {
					g.Errorf("%s still trails by %s, so its nodes would refuse checks", h.member.Name, lag)
				}
			}
		})
	})
}
