package voter

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// writeBehind commits a write that some voters miss, behind so much that they take several round trips to fetch it.
func (g *group) writeBehind(at *host, id string, missing ...*host) tuple.Revision {
	g.Helper()
	g.kill(missing...)
	for i := range 4 {
		text := fmt.Sprintf("// %d %s", i, strings.Repeat("x", maxMessageBytes))
		head, err := at.ReadIndex(g.within(10 * time.Second))
		g.must(err)
		_, err = at.Propose(g.within(10*time.Second), change.Proposal{ReadAt: head, Body: change.Body{Kind: change.Schema, Text: text}})
		g.must(err)
	}
	return g.write(at, id)
}

// killPartFilled kills each voter once it has a part of the log.
func (g *group) killPartFilled(hosts ...*host) {
	g.Helper()
	for left := len(hosts); left > 0; time.Sleep(time.Millisecond) {
		for _, h := range hosts {
			if h.Voter == nil {
				continue
			}
			switch s := h.Status(); {
			case !s.Recovering:
				g.Fatalf("%s was filled all at once", s.Name)
			case s.Testimony.Last.Index > 0:
				g.kill(h)
				left--
			}
		}
	}
}

func TestColdStartWaitsForTheOnlyDiskThatHasAWrite(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		holder, forgetful, ignorant := g.hosts[0], g.hosts[1:3], g.hosts[3:]
		old := []*vfs.MemFS{forgetful[0].copyDisk(), forgetful[1].copyDisk()}
		g.kill(ignorant...)
		revision := g.write(holder, "kept")
		g.kill(g.hosts...)
		forgetful[0].disk, forgetful[1].disk = old[0], old[1]
		g.start(g.hosts[1:]...)
		g.mustStayDown(g.hosts[1:]...)
		g.start(holder)
		g.mustHold(ignorant[0], revision, "kept")
	})
}

func TestPartFilledVoterIsNotIntactAfterARestart(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		holder, emptied, ignorant := g.hosts[0], g.hosts[1], g.hosts[2]
		revision := g.writeBehind(holder, "kept", ignorant)
		g.kill(emptied)
		wipe(emptied)
		g.start(emptied, ignorant)
		g.killPartFilled(emptied)
		g.kill(g.hosts...)
		g.start(emptied, ignorant)
		time.Sleep(time.Second)
		if _, err := g.admin().Override(g.within(time.Minute), false); !refused(err) {
			g.Fatalf("with one whole disk of three, an override gave %v", err)
		}
		g.start(holder)
		g.mustHold(emptied, revision, "kept")
	})
}

func TestOverrideEndsOnceItIsUsed(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		holder, ignorant, emptied, left := g.hosts[0], g.hosts[1:3], g.hosts[3], g.hosts[1:4]
		revision := g.writeBehind(holder, "kept", ignorant...)
		g.kill(g.hosts...)
		wipe(emptied)
		g.start(g.hosts[:4]...)
		time.Sleep(time.Second)
		for _, h := range left {
			_, err := adminCall[struct{}](g.Context(), g.admin(), h.member.Addr, overrideMethod, false)
			g.must(err)
		}
		time.Sleep(2 * tickInterval)
		g.kill(holder)
		g.mustStayDown(left...)
		g.start(holder, g.hosts[4])
		g.mustHold(emptied, revision, "kept")
	})
}
