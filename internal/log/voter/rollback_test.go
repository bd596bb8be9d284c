package voter

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
)

// declareRollback starts every voter cold, and says that they were put back.
func (g *group) declareRollback() {
	g.Helper()
	g.kill(g.hosts...)
	g.start(g.hosts...)
	g.awaitServing(g.hosts...)
	time.Sleep(2 * time.Second)
	g.must(g.admin().Rollback(g.within(time.Minute)))
	time.Sleep(2 * time.Second)
}

func TestAnotherClustersRollbackKeepsNoEmptyVoterOut(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		time.Sleep(20 * time.Second) // This log is then the longer.
		_, emptied, revision := g.refillBesideAStray(func() {
			g.raiseFormat(format.Oldest)
			g.declareRollback()
		})
		g.mustHold(emptied, revision, "kept")
		g.inCore(emptied, func(c *core) {
			if declared := c.life.Hello("").Rollback; declared.Revision != 0 {
				g.Errorf("it still goes by %v", declared)
			}
		})
	})
}

// The cluster is put back from one copy twice. A disk from in between tells an empty voter of the first rollback.
func TestADiscardedRollbackKeepsNoEmptyVoterOut(t *testing.T) {
	for name, declaredAgain := range map[string]bool{"declared once": false, "declared twice": true} {
		t.Run(name, func(t *testing.T) {
			withGroup(t, 5, func(g *group) {
				g.raiseFormat(format.Oldest)
				g.kill(g.hosts...)
				var copies []*vfs.MemFS
				for _, h := range g.hosts {
					copies = append(copies, h.copyDisk())
				}
				g.declareRollback()
				g.kill(g.hosts...)
				sound, stray, emptied := slices.Clone(g.hosts[2:]), g.hosts[0], g.hosts[1]
				between := stray.disk
				for i, h := range g.hosts {
					h.disk = copies[i]
				}
				if g.start(g.hosts...); declaredAgain {
					g.declareRollback()
				}
				g.awaitServing(g.hosts...)
				time.Sleep(2 * time.Second)
				revision := g.write(sound[0], "kept")

				g.kill(stray, emptied)
				stray.disk = between
				wipe(emptied)
				g.start(stray, emptied)
				if time.Sleep(5 * time.Second); !declaredAgain {
					g.kill(stray) // Nobody has said that its history is the discarded one.
				}
				g.mustHold(emptied, revision, "kept")
				for _, h := range sound {
					g.must(h.Err())
				}
			})
		})
	}
}

func TestARollbackIsNotDeclaredUntilEveryVoterHasNotedIt(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		time.Sleep(2 * time.Second)
		_, others := g.split()
		absent := others[0]
		g.kill(absent)
		if err := g.admin().Rollback(g.within(time.Minute)); err == nil || !strings.Contains(err.Error(), "noted by "+absent.member.Name) {
			g.Fatalf("with a voter down, the command gave %v", err)
		}
		g.start(absent)
		g.awaitServing(absent)
		g.must(g.admin().Rollback(g.within(time.Minute)))
		g.kill(g.hosts...)
		for _, h := range g.hosts {
			g.start(h)
			g.inCore(h, func(c *core) {
				if c.life.Note().Unanimous == 0 {
					g.Errorf("%s lost the declaration in a crash", h.member.Name)
				}
			})
			g.kill(h)
		}
	})
}

// Two of five disks are bad: one is from before the declaration, and the other is of the discarded history.
func TestAVoterThatForgotARollbackRejoinsAndStopsNoOther(t *testing.T) {
	withGroup(t, 5, func(g *group) {
		hosts := slices.Clone(g.hosts)
		refilled, forgetful := hosts[0], hosts[4]
		var undeclared *vfs.MemFS
		var heal func()
		g.rollBackPastASwap(func() {
			g.kill(refilled)
			wipe(refilled)
			g.start(refilled)
			g.awaitServing(refilled)
		}, func() {
			undeclared = forgetful.copyDisk()
			g.must(g.admin().Rollback(g.within(time.Minute)))
			time.Sleep(2 * time.Second)
			g.kill(forgetful)
			forgetful.disk = undeclared
			heal = g.cut(hosts[4:], hosts[:4])
			g.start(forgetful)
		})
		time.Sleep(3 * time.Second)
		heal()
		g.awaitServing(hosts...)
		revision := g.write(refilled, "later")
		for _, h := range hosts {
			g.mustHold(h, revision, "later")
			g.must(h.Err())
		}
	})
}

func TestAVoterThatIsRefusedForForgettingARollbackSaysSo(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		up, absent, forgetful := g.hosts[0], g.hosts[1], g.hosts[2]
		time.Sleep(2 * time.Second)
		undeclared := forgetful.copyDisk()
		g.declareRollback()
		g.kill(absent, forgetful)
		forgetful.disk = undeclared
		g.start(forgetful)
		time.Sleep(3 * time.Second)
		if got, want := forgetful.Status().Problem, "refused by "+up.member.Name+" for having a disk from before"; !strings.Contains(got, want) {
			g.Errorf("its problem is %q", got)
		}
	})
}

func TestEveryDeclaredRollbackForksTheLog(t *testing.T) {
	for _, voters := range []int{1, 3} {
		withGroup(t, voters, func(g *group) {
			g.raiseFormat(format.Oldest)
			wantForks := func(want int) {
				for _, h := range g.hosts {
					checkpoint := h.Checkpoint()
					forks := checkpoint.Epochs().ForksAfter(0)
					if len(forks) != want || checkpoint.Terms.Last().Epoch != forks[want-1].ID {
						g.Fatalf("%s has the forks %v, want %d, and its last term is %+v", h.member.Name, forks, want, checkpoint.Terms.Last())
					}
				}
			}
			g.declareRollback()
			wantForks(1)
			g.declareRollback()
			wantForks(2)
			g.must(g.admin().Rollback(g.within(time.Minute))) // As after the machines were put back with their memory.
			wantForks(3)
			g.mustHold(g.hosts[0], g.write(g.hosts[voters-1], "later"), "later")
		})
	}
}

func TestARollbackIsNotDeclaredWithoutAFork(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.raiseFormat(format.Oldest)
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		time.Sleep(2 * time.Second)
		if _, err := g.admin().declare(g.within(time.Minute), life.Rollback{}); !refused(err) {
			g.Errorf("the command of version 7 got %v", err)
		}
	})
}
