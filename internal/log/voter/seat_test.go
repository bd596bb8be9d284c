package voter

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
		g.raiseFormat(format.Level4)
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
		g.raiseFormat(format.Level4)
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

func TestASeatTellsAFolderFromItsCopy(t *testing.T) {
	original := filepath.Join(t.TempDir(), "voter")
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.Mkdir(original, 0o700))
	if folderName(original) == "" {
		t.Skipf("folders have no names on %s", runtime.GOOS)
	}
	endpoint, err := mesh.Listen(mesh.NewMemory().Host("a"), "a:1", nil)
	must(err)
	defer endpoint.Close()
	folder := func(fs vfs.FS, dir string) uint64 { return Config{FS: fs, Dir: dir, Endpoint: endpoint}.seat().Folder }
	first := folder(disk.Local(), original)
	must(os.CopyFS(original+"-copy", os.DirFS(original)))
	must(os.WriteFile(filepath.Join(original, "new"), nil, 0o600))
	must(os.Chmod(original, 0o750))
	must(os.Rename(original, original+"-renamed"))
	if same, copied := folder(vfs.Default, original+"-renamed"), folder(vfs.Default, original+"-copy"); first == 0 || same != first || copied == first {
		t.Errorf("the folder was %x, is now %x, and its copy is %x", first, same, copied)
	}
}
