package voter

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Times in these tests are those of synctest's clock, which stands still while code runs.

func TestLoneVoterServesAtOnceAndSurvivesPowerLoss(t *testing.T) {
	withHosts(t, 1, func(g *group) {
		h, began := g.hosts[0], time.Now()
		h.private = true
		g.start(h)
		revision := g.write(h, "a")
		cluster := h.Checkpoint().Cluster
		g.kill(h)
		g.start(h)
		head, err := h.ReadIndex(g.within(time.Second))
		if err != nil || head < revision || h.Checkpoint().Cluster != cluster || time.Since(began) > 0 {
			g.Fatalf("after %v the head is %d (%v); want at least %d at once", time.Since(began), head, err, revision)
		}
		g.mustHold(h, revision, "a")
		if first := g.records(h, 0)[0]; first.Kind != change.Genesis || *first.Cluster != cluster {
			g.Fatalf("the log starts with %+v", first)
		}
	})
}

func TestWritesFromEveryRegionCommitPromptlyAndOnce(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		var writers sync.WaitGroup
		for i := range 200 {
			writers.Go(func() {
				h, other := g.hosts[i%5], g.hosts[(i+1)%5]
				time.Sleep(time.Duration(i) * time.Millisecond)
				p := touch(h, fmt.Sprint("w", i))
				first, err := h.Propose(g.within(240*time.Millisecond), p)
				again, againErr := other.Propose(g.within(time.Second), p)
				if err != nil || againErr != nil || first != again {
					g.Errorf("from %s: revisions %d (%v) and %d (%v)", h.member.Name, first, err, again, againErr)
				}
			})
		}
		writers.Wait()
		for _, h := range g.hosts {
			writes := 0
			for _, r := range g.records(h, 0) {
				writes += len(r.Updates)
			}
			if writes != 200 {
				g.Errorf("%s has %d writes, want 200", h.member.Name, writes)
			}
		}
	})
}

func TestPendingWriteSurvivesTheLeader(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		for round := range 2 {
			time.Sleep(6 * time.Second)
			leader, _ := g.split()
			g.kill(leader)
			id, writer := fmt.Sprint("w", round), g.hosts[4]
			receipt, err := writer.Propose(g.within(3*time.Second), touch(writer, id))
			g.must(err)
			g.mustHold(writer, receipt.Revision, id)
		}
	})
}

func TestOnlyOneOfRivalCreatesCommits(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		readAt := g.write(g.hosts[0], "first")
		errs := make(chan error)
		for i, h := range g.hosts {
			p := touch(h, "same")
			p.ID[15], p.ReadAt, p.Absent = byte(i), readAt, []change.Absent{{Filter: keyOf("same").Filter()}}
			go func() {
				_, err := h.Propose(g.within(time.Second), p)
				errs <- err
			}()
		}
		conflicts := 0
		for range g.hosts {
			if err := <-errs; errors.Is(err, change.ErrConflict) {
				conflicts++
			} else {
				g.must(err)
			}
		}
		if conflicts != 4 {
			g.Fatalf("%d conflicts, want 4", conflicts)
		}
	})
}

func TestCutOffLeaderNeitherCommitsNorConfirms(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		leader, others := g.split()
		heal := g.cut([]*host{leader, others[0]}, others[1:])
		if revision, err := leader.ReadIndex(g.within(time.Second)); err == nil {
			g.Fatalf("a minority confirmed revision %d", revision)
		}
		if revision, err := leader.Propose(g.within(time.Second), touch(leader, "lost")); err == nil {
			g.Fatalf("a minority committed revision %d", revision)
		}
		revision := g.write(others[1], "kept")
		heal()
		g.mustHold(leader, revision, "kept")
	})
}

func TestOneWrongClockCannotMoveTheLogsTime(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		withGroup(t, 5, func(g *group) {
			leader, others := g.split()
			leader.skew.Store(int64(skew))
			g.kill(others[:2]...)
			time.Sleep(10 * time.Second)
			if off := time.Duration(leader.Checkpoint().Time-tuple.Time(time.Now().UnixMicro())) * time.Microsecond; off.Abs() > time.Second {
				g.Fatalf("with a clock off by %v, the idle log's time is off by %v", skew, off)
			}
		})
	}
}

func TestLeadershipReturnsToTheBestConnectedRegion(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		central := []*host{g.hosts[0], g.hosts[2]}
		g.kill(central...)
		g.write(g.hosts[4], "away")
		g.start(central...)
		g.eventually("us-east or eu-west leads", func() bool {
			name := g.hosts[4].Status().Leader
			return name == "us-east" || name == "eu-west"
		})
	})
}

func TestResigningCostsNoElection(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		done := make(chan error)
		go func() {
			time.Sleep(time.Millisecond)
			_, err := others[3].Propose(g.within(700*time.Millisecond), touch(others[3], "w"))
			done <- err
		}()
		leader.Resign(g.Context())
		g.kill(leader)
		g.must(<-done)
	})
}

func TestWritesResumeWithinThreeSecondsOfASilentLeader(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		g.cut([]*host{leader}, others)
		began := time.Now()
		_, err := others[3].Propose(g.within(3*time.Second), touch(others[3], "w"))
		g.must(err)
		g.Logf("the write took %v", time.Since(began))
	})
}

func TestTheFirstInLineStandsBackIfItsLogIsTooShortToWin(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(6 * time.Second)
		leader, others := g.split()
		first := g.hosts[2] // eu-west is the best connected, once us-east has gone.
		g.cut([]*host{leader}, []*host{first})
		g.write(leader, "missed")
		g.cut([]*host{leader}, others)
		began := time.Now()
		g.eventually("a new leader", func() bool {
			return slices.ContainsFunc(others, func(h *host) bool { return h.Status().Leader == h.member.Name })
		})
		if took := time.Since(began); took > time.Second {
			t.Errorf("the election ended after %v", took)
		}
	})
}

func TestLargestProposalCommitsAndALargerIsRefused(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		leader, others := g.split()
		p := change.Proposal{ReadAt: 1, Body: change.Body{Kind: change.Import, Data: make([]byte, change.MaxProposalBytes)}}
		if _, err := others[0].Propose(g.within(time.Second), p); status.Code(err) != codes.InvalidArgument {
			g.Fatalf("an oversized proposal gave %v", err)
		}
		p.Data = p.Data[100:]
		receipt, err := others[0].Propose(g.within(5*time.Second), p)
		g.must(err)
		if got := g.records(leader, receipt.Revision-1)[0]; len(got.Data) != len(p.Data) {
			g.Fatalf("the record has %d bytes", len(got.Data))
		}
	})
}
