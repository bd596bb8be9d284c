package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// group is a log under test, in a synctest bubble, with the round trips of the five regions.
type group struct {
	*testing.T
	network *mesh.Memory
	members []Member
	hosts   []*host
}

type host struct {
	*Voter
	member   Member
	disk     *vfs.MemFS
	wrap     func(vfs.FS) vfs.FS
	private  bool
	boot     func() Boot
	hardware func() int64
	shared   watermark.Memory
	history  time.Duration
	memory   int
	endpoint *mesh.Endpoint
	skew     atomic.Int64
	// born is when its files were made. It is zero if its filesystem does not say.
	born atomic.Uint64
	// bind is where it listens, if that is not its address. Resolves maps the addresses that it calls to those that it reaches.
	bind     string
	resolves sync.Map
	// sent counts the bytes that it has sent to the other voters.
	sent atomic.Int64
}

// machine is the host's name on the network, which is its voter's unless it has replaced another.
func (h *host) machine() string { return strings.Split(cmp.Or(h.bind, h.member.Addr), ":")[0] }

// withGroup runs a test against n voters that have elected a leader.
func withGroup(t *testing.T, n int, test func(*group)) {
	t.Helper()
	withHosts(t, n, func(g *group) {
		for _, h := range g.hosts {
			g.start(h)
		}
		for _, h := range g.hosts {
			g.awaitServing(h)
		}
		test(g)
	})
}

// withHosts runs a test against n voters that have not been started.
func withHosts(t *testing.T, n int, test func(*group)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		g := &group{T: t, network: mesh.NewMemory()}
		for _, region := range netem.Regions()[:n] {
			g.members = append(g.members, g.addHost(region, region).member)
		}
		defer func() { g.kill(g.hosts...) }()
		test(g)
	})
}

func (g *group) addHost(name, region string) *host {
	h := &host{member: Member{Name: name, Region: region, Addr: name + ":1"}, disk: vfs.NewCrashableMem()}
	for _, other := range g.hosts {
		delay := netem.RoundTrip(region, other.member.Region) / 2
		g.network.Delay(name, other.machine(), delay)
		g.network.Delay(other.machine(), name, delay)
	}
	g.hosts = append(g.hosts, h)
	return h
}

func (g *group) start(hosts ...*host) {
	g.Helper()
	for _, h := range hosts {
		var err error
		h.endpoint, err = mesh.Listen(metered{resolving{g.network.Host(h.machine()), h}, &h.sent}, cmp.Or(h.bind, h.member.Addr), nil)
		g.must(err)
		members := slices.Clone(g.members)
		if i := slices.IndexFunc(members, func(m Member) bool { return m.Name == h.member.Name }); i >= 0 {
			members[i] = h.member
		}
		config := Config{
			Name: h.member.Name, Members: members, FS: h.disk, Dir: "log", Endpoint: h.endpoint, History: h.history, MemoryBytes: h.memory, Private: h.private,
			Clock: func() time.Time { return time.Now().Add(time.Duration(h.skew.Load())) }, Boot: h.boot, HardwareClock: h.hardware,
			Birth: func(string) uint64 { return h.born.Load() }, Watermark: h.shared,
		}
		if h.wrap != nil {
			config.FS = h.wrap(h.disk)
		}
		if os.Getenv("PEMBA_TEST_LOG") != "" {
			config.Logger = slog.New(slog.NewTextHandler(g.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("at", h.machine())
		}
		h.Voter, err = Open(config)
		g.must(err)
	}
}

// kill stops voters as a power cut would: what they had not synced is lost.
func (g *group) kill(hosts ...*host) {
	for _, h := range hosts {
		if h.Voter != nil {
			h.endpoint.Close()
			h.stop(errStopped)
			crashed := h.copyDisk()
			h.Close()
			h.Voter, h.disk = nil, crashed
		}
	}
}

func (h *host) copyDisk() *vfs.MemFS {
	return h.disk.CrashClone(vfs.CrashCloneCfg{RNG: rand.New(rand.NewPCG(1, 1))})
}

// cut stops traffic both ways between each of one side and each of the other, and returns what heals it.
func (g *group) cut(side, other []*host) (heal func()) {
	each := func(do func(from, to string)) {
		for _, a := range side {
			for _, b := range other {
				do(a.machine(), b.machine())
				do(b.machine(), a.machine())
			}
		}
	}
	each(g.network.Cut)
	return func() { each(g.network.Heal) }
}

func (g *group) must(err error) {
	g.Helper()
	if err != nil {
		g.Fatal(err)
	}
}

func (g *group) eventually(what string, holds func() bool) {
	g.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, h := range g.hosts {
				if h.Voter != nil {
					g.Logf("%+v %v", h.Status(), h.Err())
				}
			}
			g.Fatalf("never happened: %s", what)
		}
	}
}

func (g *group) awaitServing(hosts ...*host) {
	g.Helper()
	for _, h := range hosts {
		g.eventually(h.member.Name+" serves", func() bool { return h.Status().Serving && h.Checkpoint().Revision > 0 })
	}
}

// split returns the leader and the other hosts.
func (g *group) split() (leader *host, others []*host) {
	g.Helper()
	g.eventually("a leader", func() bool {
		leader, others = nil, nil
		for _, h := range g.hosts {
			if h.Voter != nil && leader == nil && h.Status().Leader == h.member.Name {
				leader = h
			} else {
				others = append(others, h)
			}
		}
		return leader != nil
	})
	return leader, others
}

func (g *group) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(g.Context(), limit)
	g.Cleanup(cancel)
	return ctx
}

func keyOf(id string) tuple.Key {
	return tuple.MustParse(fmt.Sprintf("doc:%s#viewer@user:ana", id)).Key
}

// touch returns a proposal to set one relationship, prepared at the host's head.
func touch(h *host, id string) change.Proposal {
	p := change.Proposal{ReadAt: h.Checkpoint().Revision, Body: change.Body{Kind: change.Write, Updates: []tuple.Update{{Tuple: tuple.Tuple{Key: keyOf(id)}}}}}
	copy(p.ID[:], id)
	return p
}

func (g *group) write(h *host, id string) tuple.Revision {
	g.Helper()
	ctx, age := g.within(10*time.Second), time.Since(h.Checkpoint().Time.UTC())
	receipt, err := h.Propose(ctx, touch(h, id))
	if errors.Is(err, change.ErrTooOld) && age > time.Minute { // The head was from before an outage. A node would try again too.
		receipt, err = h.Propose(ctx, touch(h, id))
	}
	g.must(err)
	return receipt.Revision
}

// records returns a host's log after a revision, through the head, and checks that it is dense and its time never falls.
func (g *group) records(h *host, after tuple.Revision) (all []change.Record) {
	g.Helper()
	head, err := h.ReadIndex(g.within(10 * time.Second))
	g.must(err)
	for after < head {
		data, last, err := h.Read(g.within(time.Second), after, 4096)
		g.must(err)
		records, err := change.DecodeRecords(data)
		g.must(err)
		for _, r := range records {
			if after++; r.Revision != after || len(all) > 0 && r.Time < all[len(all)-1].Time {
				g.Fatalf("record %d at time %d came in place of %d", r.Revision, r.Time, after)
			}
			all = append(all, r)
		}
		if last != after {
			g.Fatalf("Read said that it ended at %d, not %d", last, after)
		}
	}
	return all
}

func (g *group) mustHold(h *host, revision tuple.Revision, id string) {
	g.Helper()
	g.awaitServing(h)
	if records := g.records(h, revision-1); len(records) == 0 || len(records[0].Updates) != 1 || records[0].Updates[0].Key != keyOf(id) {
		g.Fatalf("%s lost write %s at revision %d", h.member.Name, id, revision)
	}
}
