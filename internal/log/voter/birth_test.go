package voter

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/disk"
)

// withBirths is withGroup on filesystems that say when a file was made.
func withBirths(t *testing.T, n int, test func(*group)) {
	withHosts(t, n, func(g *group) {
		for _, h := range g.hosts {
			h.born.Store(1)
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		g.raiseFormat(format.Newest)
		time.Sleep(time.Second)
		test(g)
	})
}

// copyFiles copies hosts' folders, and returns what stops them and puts those back file by file.
func (g *group) copyFiles(hosts ...*host) (putBack func()) {
	var copies []*vfs.MemFS
	for _, h := range hosts {
		copies = append(copies, h.copyDisk())
	}
	return func() {
		g.kill(hosts...)
		for i, h := range hosts {
			h.disk = copies[i]
			h.born.Add(1)
		}
	}
}

func TestCopiedFilesOfAnEarlierMembershipAcknowledgeNothing(t *testing.T) {
	for from, to := range map[int]int{1: 3, 2: 5} {
		t.Run(fmt.Sprint(from), func(t *testing.T) {
			withBirths(t, from, func(g *group) {
				putBack := g.copyFiles(g.hosts...)
				g.grow(to)
				putBack()
				old, added := g.hosts[:from], g.hosts[from:]
				revision, admin := g.write(added[0], "kept"), g.admin()
				heal := g.cut(old, added)
				g.members = g.members[:from]
				for range 2 {
					g.kill(old...)
					g.start(old...)
					g.mustStayDown(old...)
				}
				if err := admin.Rollback(g.within(time.Minute)); err == nil || !strings.Contains(err.Error(), "a log that is running") {
					g.Errorf("beside the real log, a rollback gives %v", err)
				}
				g.mustNotWrite(old...)
				heal()
				for _, h := range old {
					g.mustHold(h, revision, "kept")
				}
			})
		})
	}
}

func TestAVoterThatMissedItsRemovalVouchesForNoMajorityOfCopies(t *testing.T) {
	for _, emptied := range []int{0, 1} {
		withBirths(t, 3, func(g *group) {
			old, listed := slices.Clone(g.hosts), slices.Clone(g.members)
			putBack := g.copyFiles(old[:2]...)
			g.kill(old[2])
			successor := g.addHost("successor", old[2].member.Region)
			g.members[2] = successor.member
			g.start(successor)
			g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &successor.member, Remove: old[2].member.Name}))
			putBack()
			wipe(old[:emptied]...)
			g.kill(successor)
			g.members = listed
			g.start(old...)
			g.mustStayDown(old...)
		})
	}
}

func TestAClusterOfCopiesGoesOnAtTheOperatorsWordAndNeedsItOnce(t *testing.T) {
	for _, n := range []int{1, 2, 3} {
		for command, give := range map[string]func(*group){
			"rollback": func(g *group) { g.must(g.admin().Rollback(g.within(time.Minute))) },
			"override": func(g *group) { g.overrideAmong(g.hosts...) },
		} {
			t.Run(fmt.Sprint(command, n), func(t *testing.T) {
				withBirths(t, n, func(g *group) {
					revision := g.write(g.hosts[0], "kept")
					g.copyFiles(g.hosts...)()
					g.start(g.hosts...)
					g.mustStayDown(g.hosts...)
					if s := g.hosts[0].Status(); !s.AmongCopies || !strings.Contains(s.Problem, "`pemba voter rollback`") {
						g.Errorf("it says: %s", s.Problem)
					}
					give(g)
					g.mustResumeAfterAPowerCut(g.hosts, revision)
					if forks := new(g.hosts[0].Checkpoint()).Epochs().ForksAfter(0); len(forks) != 1 {
						g.Errorf("the log has the forks %v, and clients must wait for a promotion just once", forks)
					}
				})
			})
		}
	}
}

func TestARollbackAcceptsNoCopyWhileAVoterIsMissing(t *testing.T) {
	mustRefuse := func(g *group, admin Admin) {
		if err := admin.Rollback(g.within(time.Minute)); err == nil || !strings.Contains(err.Error(), "not every voter answers") {
			g.Errorf("the rollback gives %v", err)
		}
	}
	t.Run("a member", func(t *testing.T) {
		withBirths(t, 3, func(g *group) {
			g.copyFiles(g.hosts...)()
			g.start(g.hosts[0], g.hosts[2])
			mustRefuse(g, g.admin())
			g.start(g.hosts[1])
			g.mustStayDown(g.hosts...)
		})
	})
	t.Run("one that only the operator lists", func(t *testing.T) {
		withBirths(t, 1, func(g *group) {
			putBack := g.copyFiles(g.hosts...)
			g.grow(3)
			admin := g.admin()
			g.kill(g.hosts...)
			putBack()
			g.members = g.members[:1]
			g.start(g.hosts[0])
			mustRefuse(g, admin)
			g.mustStayDown(g.hosts[0])
		})
	})
}

func (g *group) mustResumeAfterAPowerCut(hosts []*host, kept tuple.Revision) {
	g.Helper()
	g.awaitServing(hosts...)
	time.Sleep(time.Second)
	g.kill(hosts...)
	g.start(hosts...)
	for _, h := range hosts {
		g.mustHold(h, kept, "kept")
	}
}

func TestCopiesAtNewAddressesNeedOnlyTheMove(t *testing.T) {
	withBirths(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		g.kill(g.hosts...)
		copies := g.copyHosts(g.hosts...)
		for _, h := range copies {
			h.born.Store(2)
		}
		g.start(copies...)
		g.mustAwaitTheCommand(copies...)
		g.mustMove(3)
		g.mustResumeAfterAPowerCut(copies, revision)
	})
}

func TestVotersThatAreCopiedInTurnNeedNoCommand(t *testing.T) {
	withBirths(t, 3, func(g *group) {
		revision := g.write(g.hosts[0], "kept")
		for _, h := range g.hosts {
			g.copyFiles(h)()
			g.kill(g.hosts...)
			g.start(g.hosts...)
			g.mustResumeAfterAPowerCut(g.hosts, revision)
		}
	})
}

func TestAsManyCopiesAsTheLogSurvivesNeedNoCommand(t *testing.T) {
	for _, n := range []int{2, 4, 5} {
		withBirths(t, n, func(g *group) {
			revision := g.write(g.hosts[0], "kept")
			g.copyFiles(g.hosts[:max((n-1)/2, 1)]...)()
			g.kill(g.hosts...)
			g.start(g.hosts...)
			for _, h := range g.hosts {
				g.mustHold(h, revision, "kept")
			}
		})
	}
}

func TestRealFilesAreToldFromTheirCopies(t *testing.T) {
	root := t.TempDir()
	if fileBirth(root) == 0 {
		t.Skip("this filesystem does not say when a file was made")
	}
	folder := func(name string) Config {
		c, _, err := Config{FS: disk.Local(), Dir: filepath.Join(root, name)}.complete()
		must.Do(err)
		return c
	}
	// A filesystem's clock moves only every few milliseconds.
	later := func() {
		now := func() uint64 { return fileBirth(must.Get(os.MkdirTemp(root, ""))) }
		for began := now(); now() == began; {
			time.Sleep(time.Millisecond)
		}
	}
	want := func(c Config, isCopy bool, what string) {
		if c.isCopy() != isCopy {
			t.Errorf("%s is taken for a copy: %v", what, !isCopy)
		}
	}
	original, copied, renamed := folder("original"), folder("copied"), folder("renamed")
	must.Do(os.Mkdir(original.Dir, 0o700))
	want(original, false, "an earlier release's folder")
	must.Do(original.saveBirth())
	later()
	must.Do(os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	want(copied, true, "a copy")

	must.Do(os.Rename(original.Dir, renamed.Dir))
	path := filepath.Join(renamed.Dir, birthFile)
	must.Do(os.Chmod(path, 0o660))
	want(renamed, false, "a folder with another name and mode")

	must.Do(renamed.saveBirth())
	must.Do(os.WriteFile(path, must.Get(os.ReadFile(filepath.Join(copied.Dir, birthFile))), 0o600))
	want(renamed, true, "a folder that an old copy was written over")
}

// Otherwise an old copy that is written over the folder would match its files' births.
func TestAChangeOfTheVotersRenewsTheBirthFile(t *testing.T) {
	withBirths(t, 1, func(g *group) {
		g.hosts[0].born.Add(1)
		g.grow(3)
		time.Sleep(time.Second)
		if g.hosts[0].config.isCopy() {
			g.Error("the voter has made no new file since the change")
		}
	})
}

func TestACopyOfAPrivateVotersFolderServesAsAFork(t *testing.T) {
	withHosts(t, 1, func(g *group) {
		h := g.hosts[0]
		h.private = true
		h.born.Store(1)
		g.start(h)
		g.awaitServing(h)
		g.raiseFormat(format.Newest)
		restart := func(wantForks int) {
			g.Helper()
			g.kill(h)
			g.start(h)
			g.awaitServing(h)
			time.Sleep(time.Second)
			if forks := new(h.Checkpoint()).Epochs().ForksAfter(0); len(forks) != wantForks {
				g.Fatalf("the log has forked at %v, want %d times", forks, wantForks)
			}
		}
		restart(0)
		g.copyFiles(h)()
		restart(1)
		restart(1)
	})
}

// A backup that is written over the folder keeps the births of the files that are there.
func TestAPrivateVoterRenewsItsBirthFileAsItRunsAndAsItStops(t *testing.T) {
	withHosts(t, 1, func(g *group) {
		h := g.hosts[0]
		h.private = true
		h.born.Store(1)
		g.start(h)
		g.awaitServing(h)
		time.Sleep(time.Second)
		config := h.config
		h.born.Add(1)
		time.Sleep(privateBirthInterval + time.Second)
		if config.isCopy() {
			g.Error("the voter has made no new file as it ran")
		}
		h.born.Add(1)
		h.Close()
		if config.isCopy() {
			g.Error("the voter has made no new file as it stopped")
		}
	})
}
