package voter

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// resolving is a network on which some addresses lead to others, as a host name does.
type resolving struct {
	mesh.Network
	host *host
}

func (n resolving) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if other, ok := n.host.resolves.Load(addr); ok {
		addr = other.(string)
	}
	return n.Network.Dial(ctx, addr)
}

// repointBeyondACut cuts half of the voters off, and starts a second process under the name and address of the first of those.
func (g *group) repointBeyondACut(voters []*host, copied bool) (near, far []*host, twin *host, heal func()) {
	near, far = slices.Clone(voters[:len(voters)/2]), voters[len(voters)/2:]
	twin = g.addTwin(far[0])
	if twin.bind, twin.member.Addr = twin.member.Addr, far[0].member.Addr; copied {
		twin.disk = far[0].copyDisk()
	}
	for _, h := range near {
		h.resolves.Store(twin.member.Addr, twin.bind)
	}
	near = append(near, twin)
	heal = g.cut(near, far)
	time.Sleep(15 * time.Second)
	g.start(twin)
	time.Sleep(10 * time.Second)
	return near, far, twin, heal
}

func TestAReplacementAtTheSameAddressWaitsAmongAnEvenNumber(t *testing.T) {
	for name, copied := range map[string]bool{"empty": false, "copied": true} {
		t.Run(name, func(t *testing.T) {
			withEvenVotes(t, func(g *group, voters []*host) {
				_, _, twin, _ := g.repointBeyondACut(voters, copied)
				g.mustNotWrite(voters[0])
				g.kill(twin)
				g.start(twin) // Its second run is no less a stranger.
				time.Sleep(5 * time.Second)
				g.mustNotWrite(voters[0])
				if len(voters) == 2 && (!twin.Status().DoubtsAddress || !strings.Contains(twin.Status().Problem, "override")) {
					g.Fatalf("the replacement says: %s", twin.Status().Problem)
				}
			})
		})
	}
}

func TestAStrangerAmongFourWaitsForAllOfThem(t *testing.T) {
	withGroup(t, 4, func(g *group) {
		g.raiseFormat(format.Oldest)
		moved, away := g.hosts[0], g.hosts[1]
		revision := g.write(moved, "kept")
		g.kill(moved, away)
		wipe(moved)
		moved.bind = "us-east:2"
		for _, h := range g.hosts {
			h.resolves.Store(moved.member.Addr, moved.bind)
		}
		g.start(moved)
		g.mustStayDown(moved)
		g.start(away)
		g.mustHold(moved, revision, "kept")
	})
}

func TestAnOverrideAdmitsAStrangerForGood(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		g.raiseFormat(format.Oldest)
		revision := g.write(g.hosts[0], "kept")
		near, far, twin, _ := g.repointBeyondACut(slices.Clone(g.hosts), false)
		g.kill(far...)
		_, err := mesh.Call[bool, struct{}](g.within(time.Second), g.admin().Endpoint, twin.bind, overrideMethod, false)
		g.must(err)
		for _, h := range near {
			g.mustHold(twin, revision, "kept")
			g.kill(h)
			g.start(h)
		}
		g.mustHold(twin, revision, "kept")
	})
}

// reboot stops voters, and starts them with other locksets at the same addresses.
func (g *group) reboot(hosts ...*host) {
	g.kill(hosts...)
	for _, rebooted := range hosts {
		rebooted.bind = cmp.Or(rebooted.bind, rebooted.member.Addr) + "0"
		for _, h := range g.hosts {
			h.resolves.Store(rebooted.member.Addr, rebooted.bind)
		}
	}
	g.start(hosts...)
}

func TestAnEvenNumberResumesByItselfAfterAPowerCut(t *testing.T) {
	withEvenVotes(t, func(g *group, voters []*host) {
		for i := range 3 {
			id := fmt.Sprint("kept", i)
			revision := g.write(voters[0], id)
			g.reboot(voters...)
			for _, h := range voters {
				g.mustHold(h, revision, id)
			}
		}
	})
}

func TestTwoVotersResumeThoughOneCrashesAsTheyMeetAfterAPowerCut(t *testing.T) {
	const syncTime = 300 * time.Millisecond
	withFrailGroup(t, 2, func(g frailGroup) {
		crashing := g.hosts[1]
		revision := g.write(g.hosts[0], "kept")
		for after := time.Duration(0); after < 2*time.Second; after += syncTime / 2 {
			g.reboot(g.hosts...)
			g.disks[crashing].syncTime.Store(int64(syncTime))
			time.Sleep(after)
			g.kill(crashing)
			g.disks[crashing].syncTime.Store(0)
			g.start(crashing)
			g.mustHold(crashing, revision, "kept")
		}
	})
}

func TestAStrangerTellsOfNoPledgeThatIsNotOnItsDisk(t *testing.T) {
	withFrailGroup(t, 2, func(g frailGroup) {
		hanging, other := g.hosts[0], g.hosts[1]
		g.reboot(g.hosts...)
		g.disks[other].syncTime.Store(int64(time.Second)) // So that it answers last.
		g.eventually("the first has answered", func() (answered bool) {
			g.inCore(other, func(c *core) { answered = c.healthy(c.peers[hanging.member.ID()]) })
			return answered
		})
		g.disks[hanging].hang()
		time.Sleep(10 * time.Second)
		g.inCore(other, func(c *core) {
			if c.raft != nil {
				g.Error("a voter has joined one that could still pledge itself to a clone")
			}
		})
		g.disks[hanging].syncTime.Store(0)
		g.disks[other].syncTime.Store(0)
		g.awaitServing(g.hosts...)
	})
}

func TestOneOfTwoThatHasBeenRebootedWaitsThoughTheOtherRestarts(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		g.kill(g.hosts[1])
		g.reboot(g.hosts[0])
		g.start(g.hosts[1])
		g.mustStayDown(g.hosts...)
		if problem := g.hosts[0].Status().Problem; !strings.Contains(problem, "rebooted") || !strings.Contains(problem, "override") {
			g.Fatalf("it says: %s", problem)
		}
	})
}

func TestALocksetOutlastsNeitherACopyNorABoot(t *testing.T) {
	original := filepath.Join(t.TempDir(), "voter")
	must.Do(os.Mkdir(original, 0o700))
	endpoint := must.Get(mesh.Listen(mesh.NewMemory().Host("a"), "a:1", nil))
	defer endpoint.Close()
	lockset := func(dir, boot string) life.Lockset {
		return Config{FS: disk.Local(), Dir: dir, Endpoint: endpoint}.lockset(boot)
	}
	first := lockset(original, "first")
	must.Do(os.CopyFS(original+"-copy", os.DirFS(original)))
	if same, copied := lockset(original, "first"), lockset(original+"-copy", "first"); first.Folder == 0 || same != first || copied.Folder == first.Folder {
		t.Errorf("the seat was %x, is now %x, and the copy's is %x", first, same, copied)
	}
	for _, boots := range [][2]string{{"first", "second"}, {"", ""}} {
		if a, b := lockset(original, boots[0]), lockset(original, boots[1]); a.Folder == b.Folder || a.Socket == b.Socket {
			t.Errorf("under the kernels %q, the seats are %x and %x", boots, a, b)
		}
	}
}

func TestAReplacementThatWasGivenUpMakesNoStrangerOfOneOfTwo(t *testing.T) {
	withGroup(t, 2, func(g *group) {
		revision, down := g.write(g.hosts[0], "kept"), g.hosts[1]
		twin := g.addTwin(down)
		g.kill(down)
		g.start(twin)
		g.mustStayDown(twin)
		g.kill(twin)
		g.start(down)
		g.mustHold(down, revision, "kept")
	})
}
