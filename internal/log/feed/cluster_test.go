package feed

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/publisher"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// cluster is real voters and feed clients in five regions, on a network with fake time.
// A voter is named for its region.
type cluster struct {
	*testing.T
	network *mesh.Memory
	regions map[string]string // by host
	voters  map[string]*voter.Voter
	servers map[string]server
	kill    map[string]func()
	nodes   []*node
	acked   atomic.Uint64 // the highest revision acknowledged
	// missed is the time.Duration by which the nodes' clocks are behind the true time, which is the voters'.
	missed atomic.Int64
	// handshakeTime is the time.Duration that a host takes over each handshake.
	handshakeTime atomic.Int64
}

func (c *cluster) trueTime() time.Time { return time.Now().Add(time.Duration(c.missed.Load())) }

// server is a voter's end of the feed.
type server struct {
	*publisher.Server
	endpoint *mesh.Endpoint
	log      *voter.Voter
}

// node follows the whole log, and fails the test on a gap or a repeat.
type node struct {
	*Client
	name    string
	applied atomic.Uint64
	writes  atomic.Int64
	// perMiB is the time.Duration that it takes to apply a MiB of metadata.
	perMiB atomic.Int64
}

func (n *node) head() tuple.Revision { return tuple.Revision(n.applied.Load()) }
func (n *node) fresh() bool          { return n.Fresh(n.head()) }

// simulate runs a test with five voters, and one node in each region. It fails if goroutines remain.
func simulate(t *testing.T, test func(c *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{
			T: t, network: mesh.NewMemory(),
			regions: map[string]string{}, voters: map[string]*voter.Voter{}, servers: map[string]server{}, kill: map[string]func(){},
		}
		var members []voter.Member
		for _, region := range netem.Regions() {
			members = append(members, voter.Member{Name: region, Region: region, Addr: region})
		}
		for _, region := range netem.Regions() {
			c.addVoter(region, members)
		}
		for _, region := range netem.Regions() {
			c.addNode(region+"-0", region)
		}
		for start := time.Now(); c.leader() != "us-east" && c.leader() != "eu-west"; time.Sleep(100 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatal("the leader did not settle in either of the two regions that are 75 ms from a majority")
			}
		}
		time.Sleep(3 * time.Second)
		c.expectFresh(time.Second, c.nodes...)
		test(c)
	})
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) listen(name, region string) *mesh.Endpoint {
	for other, far := range c.regions {
		delay := max(netem.RoundTrip(region, far), time.Millisecond) / 2
		c.network.Delay(name, other, delay)
		c.network.Delay(other, name, delay)
	}
	c.regions[name] = region
	endpoint, err := mesh.Listen(shaking{c.network.Host(name), c}, name, nil)
	c.must(err)
	return endpoint
}

func (c *cluster) onKill(name string, stop func()) {
	c.kill[name] = sync.OnceFunc(stop)
	c.Cleanup(c.kill[name])
}

func (c *cluster) addVoter(region string, members []voter.Member) {
	endpoint := c.listen(region, region)
	v, err := voter.Open(voter.Config{
		Name: region, Members: members, FS: vfs.NewMem(), Dir: "log",
		Endpoint: endpoint, Clock: c.trueTime, Logger: slog.New(slog.DiscardHandler),
	})
	c.must(err)
	s := server{publisher.Serve(endpoint, v, countBytes), endpoint, v}
	c.voters[region], c.servers[region] = v, s
	c.onKill(region, func() {
		endpoint.Close()
		s.Close()
		v.Close()
	})
}

func (c *cluster) addNode(name, region string) *node {
	endpoint := c.listen(name, region)
	config := Config{Endpoint: endpoint, Region: region, Voters: []string{region}, Logger: slog.New(slog.DiscardHandler)}
	n := &node{Client: Connect(config), name: name}
	n.SetProgress(n.head)
	var following sync.WaitGroup
	following.Go(func() {
		err := n.Follow(context.Background(), 0, func(records []change.Record) error {
			for _, r := range records {
				if r.Revision != n.head()+1 {
					c.Errorf("%s got revision %d after %d", name, r.Revision, n.head())
				}
				time.Sleep(time.Duration(n.perMiB.Load()) * time.Duration(len(r.Metadata)) >> 20)
				if r.Kind == change.Write {
					n.writes.Add(1)
				}
				n.applied.Store(uint64(r.Revision))
			}
			return nil
		})
		if n.ctx.Err() == nil {
			c.Errorf("%s stopped following: %v", name, err)
		}
	})
	c.onKill(name, func() {
		endpoint.Close()
		n.Close()
		following.Wait()
	})
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) nodeIn(region string) *node {
	return c.nodes[slices.Index(netem.Regions(), region)]
}

func (c *cluster) leader() string { return c.voters["asia-east"].Status().Leader }

// isolate cuts some hosts off from all others, and returns the repair.
func (c *cluster) isolate(hosts ...string) (heal func()) {
	each := func(change func(from, to string)) {
		for other := range c.regions {
			for _, host := range hosts {
				if !slices.Contains(hosts, other) {
					change(host, other)
					change(other, host)
				}
			}
		}
	}
	each(c.network.Cut)
	return func() { each(c.network.Heal) }
}

func (n *node) proposal(metadataBytes int) change.Proposal {
	p := change.Proposal{ReadAt: n.head(), Body: change.Body{Kind: change.Write, Metadata: make([]byte, metadataBytes)}}
	_, _ = rand.Read(p.ID[:])
	p.Updates = []tuple.Update{{Tuple: tuple.MustParse(fmt.Sprintf("doc:%x#viewer@user:ana", p.ID))}}
	return p
}

func (c *cluster) write(n *node) tuple.Revision {
	revision, err := n.Propose(context.Background(), n.proposal(0))
	if err != nil {
		c.Errorf("write at %s: %v", n.name, err)
	}
	for old := c.acked.Load(); old < uint64(revision) && !c.acked.CompareAndSwap(old, uint64(revision)); {
		old = c.acked.Load()
	}
	return revision
}

// keepWriting starts a write every interval. Stopping it waits for them, and returns how many there were.
func (c *cluster) keepWriting(n *node, interval time.Duration) (stop func() int64) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var count int64
	writers.Go(func() {
		for ; pause.For(ctx, interval); count++ {
			writers.Go(func() { c.write(n) })
		}
	})
	stop = func() int64 {
		cancel()
		writers.Wait()
		return count
	}
	c.Cleanup(func() { stop() })
	return stop
}

// expectFresh fails unless the nodes are fresh throughout a period.
func (c *cluster) expectFresh(period time.Duration, nodes ...*node) {
	c.Helper()
	for start := time.Now(); time.Since(start) < period; time.Sleep(10 * time.Millisecond) {
		for _, n := range nodes {
			if !n.fresh() {
				c.Fatalf("%s is not fresh after %v", n.name, time.Since(start))
			}
		}
	}
}
