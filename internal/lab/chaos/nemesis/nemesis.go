// Package nemesis strikes a local cluster with a seeded schedule of faults, from outside its processes.
//
// A run is a series of episodes. Each one strikes, holds, repairs, and then waits until the whole cluster has
// converged, so no episode goes beyond what the promises assume. The seed decides the order of the faults,
// their lengths and their victims, except that the cluster decides who leads.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/platform/config"
	"quillhouse.example/pemba/internal/platform/credentials"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pause"
)

// DeadAfter is the dead_after that the cluster must run with, so that an episode can outlast it.
const DeadAfter = 15 * time.Second

// Config describes a schedule.
type Config struct {
	Cluster *local.Cluster
	Target  *target.Target
	Writer  Writer
	// Dir is a folder for copies of disks.
	Dir  string
	Seed uint64
	// Faults names those to draw from. Empty means all.
	Faults []string
	// Progress gets a line for each episode.
	Progress io.Writer
	// Played, if it is set, is shown the episodes so far as each one ends.
	Played func([]Episode)
}

// Writer makes the changes that some faults need. It is the caller's, who must be able to account for the log.
type Writer interface {
	// WriteLarge sends the largest legal write.
	WriteLarge(context.Context, *target.Node)
	// WriteSmall sends the least write, on a connection to the node.
	WriteSmall(context.Context, *target.Node, *grpc.ClientConn) error
	// Import makes one import that becomes a layer.
	Import(context.Context, *target.Node)
	// Reshape changes which lists hold some relationships, so that every store must merge all of its slots.
	Reshape(context.Context, *target.Node)
	// KeepBusy sends a node enough checks that it counts as busy, until the context ends.
	KeepBusy(context.Context, *target.Node)
}

// Episode is one fault. Its times count from the run's origin.
type Episode struct {
	Fault   string   `json:"fault"`
	Victims []string `json:"victims"`
	// Slowness says how the victims were slowed. It is empty for any other kind of fault.
	Slowness string `json:"slowness,omitempty"`
	// Spared are the regions whose nodes and links the fault left alone.
	Spared    []string      `json:"spared"`
	Struck    time.Duration `json:"struck_ns"`
	Repaired  time.Duration `json:"repaired_ns"`
	Converged time.Duration `json:"converged_ns"`
	// SomeVoters is set if the victims include a voter, and MostVoters if more than may be lost at once.
	SomeVoters bool `json:"some_voters,omitempty"`
	MostVoters bool `json:"most_voters,omitempty"`
	// Healthy is how long after a region was cut off one of its nodes last called itself healthy.
	Healthy time.Duration `json:"healthy_ns,omitempty"`
	// Broken lists what the cluster did that it must not.
	Broken []string `json:"broken,omitempty"`
}

// Nemesis runs one schedule. Only one goroutine may use it.
type Nemesis struct {
	Config
	file     config.Cluster
	endpoint *mesh.Endpoint
	network  netem.Control
	random   *rand.Rand
	faults   []fault
	origin   time.Time

	// These describe the episode in progress. Once err is set, every step does nothing.
	episode *Episode
	leader  local.Process
	err     error
	// excused names the processes that may stop by themselves: they have left, or may yet come upon damage to their disks.
	excused map[string]bool
}

// Open prepares a schedule, and keeps a first copy of every disk.
func Open(ctx context.Context, c Config) (*Nemesis, error) {
	faults, err := choose(c.Faults)
	if err != nil {
		return nil, err
	}
	file, err := c.Cluster.Config()
	if err != nil {
		return nil, err
	}
	identity, err := credentials.Load(file.Credentials)
	if err != nil {
		return nil, err
	}
	n := &Nemesis{
		Config: c, file: file, faults: faults, network: netem.Control{Addr: c.Cluster.Netem, Key: c.Cluster.Key},
		random: rand.New(rand.NewPCG(c.Seed, 0)), excused: map[string]bool{},
	}
	if n.endpoint, err = mesh.Listen(mesh.TCP{}, "", identity); err != nil {
		return nil, err
	}
	for _, p := range c.Cluster.Nodes {
		n.copyDisk(ctx, p, firstCopy)
	}
	if n.err != nil {
		return nil, errors.Join(n.err, n.Close())
	}
	return n, nil
}

// Close removes the copies of disks.
func (n *Nemesis) Close() error {
	n.endpoint.Close()
	return os.RemoveAll(filepath.Join(n.Dir, copiesName))
}

// Run starts episodes for as long as given: each fault once in a random order, then each again. Faults that
// were named are all played, however long that takes. It ends early if the cluster does not converge.
// An error is a failure of the harness, not a broken promise.
func (n *Nemesis) Run(ctx context.Context, origin time.Time, length time.Duration) (episodes []Episode, err error) {
	n.origin, n.episode = origin, &Episode{}
	if !n.converge(ctx) || len(n.episode.Broken) > 0 {
		return nil, errors.Join(n.err, fmt.Errorf("the cluster was unsound before any fault: %v", n.episode.Broken))
	}
	fmt.Fprintln(n.Progress, "times count from", origin.Format(time.RFC3339Nano))
	var deck []int
	for converged := true; converged && (len(episodes) < max(1, len(n.Faults)) || n.now() < length); deck = deck[1:] {
		if len(deck) == 0 {
			deck = n.random.Perm(len(n.faults))
		}
		converged = n.play(ctx, n.faults[deck[0]])
		if episodes = append(episodes, *n.episode); n.Played != nil {
			n.Played(episodes)
		}
	}
	return episodes, n.err
}

func (n *Nemesis) play(ctx context.Context, f fault) (converged bool) {
	e := &Episode{Fault: f.name, Spared: n.Target.Regions()}
	n.episode = e
	n.hold(ctx, time.Second, 2*time.Second)
	f.play(ctx, n)
	e.Repaired = n.now()
	n.heal(ctx)
	converged = n.converge(ctx)
	e.Converged = n.now()
	n.requireSoundStores()
	if n.err == nil {
		fmt.Fprintf(n.Progress, "%6.1fs %s %v: converged %.1fs after its repair\n", e.Struck.Seconds(), e.Fault, e.Victims, (e.Converged - e.Repaired).Seconds())
	}
	for _, broken := range e.Broken {
		fmt.Fprintln(n.Progress, "        BROKEN:", broken)
	}
	return converged
}

func (n *Nemesis) now() time.Duration { return time.Since(n.origin) }

// do runs a step unless an earlier one has failed.
func (n *Nemesis) do(step func() error) {
	if n.err == nil {
		n.err = step()
	}
}

func (n *Nemesis) hold(ctx context.Context, least, most time.Duration) {
	d := n.between(least, most)
	n.do(func() error { pause.For(ctx, d); return ctx.Err() })
}

// strike notes that the fault now reaches these processes.
func (n *Nemesis) strike(victims ...local.Process) {
	e := n.episode
	if len(e.Victims) == 0 {
		e.Struck = n.now()
	}
	for _, p := range victims {
		if !slices.Contains(e.Victims, p.Name) {
			e.Victims = append(e.Victims, p.Name)
		}
		if p.Role == local.RoleNode {
			e.Spared = slices.DeleteFunc(e.Spared, func(region string) bool { return region == p.Region })
		}
	}
	voters := len(n.where(func(p local.Process) bool { return p.Role == local.RoleLog && slices.Contains(e.Victims, p.Name) }))
	e.SomeVoters, e.MostVoters = voters > 0, voters > n.minority()
}

func (n *Nemesis) broken(format string, args ...any) {
	n.episode.Broken = append(n.episode.Broken, fmt.Sprintf(format, args...))
}
