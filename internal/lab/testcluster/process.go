package testcluster

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/server/auth"
	"quillhouse.example/pemba/internal/server/node"
)

// Dir is where each process keeps its data, on its own disk.
const Dir = "data"

const version = "0.0.0-test"

// Process is a voter or a node, across its restarts. Its methods are for one goroutine at a time.
type Process struct {
	placement.Member
	// AsVoter is the process as the log knows it. Its name is the process's, unless that has taken another's place.
	AsVoter voter.Member
	// Node or Voter is set while the process runs.
	Node  *node.Node
	Voter *node.Voter
	// Disk may be replaced while the process is stopped, by an empty one or an old copy.
	Disk *vfs.MemFS
	// SharedMemory is nil unless a voter keeps a watermark. It outlasts Crash, and a test replaces it to reboot the machine.
	SharedMemory *SharedMemory
	// WrapDisk, if set, is applied to the disk at each start.
	WrapDisk func(vfs.FS) vfs.FS
	// Skew is how far a voter's wall clock is ahead, in nanoseconds. Any goroutine may set it.
	Skew atomic.Int64
	// SyncDelay is how long each sync of a voter's log or a node's segment takes, in nanoseconds. Any goroutine may set it, and Stop clears it.
	SyncDelay atomic.Int64

	// Outdated makes the process say that it reads only Options.Format, or else format.Level1. Any goroutine may set it.
	Outdated atomic.Bool

	cluster *Cluster
	isVoter bool
	plug    *plug
	stutter atomic.Pointer[stutter]
	// lastVoters is set once a voter has been replaced, or by KeepConfig.
	lastVoters []voter.Member
}

func (c *Cluster) newProcess(m placement.Member, isVoter bool) *Process {
	if c.options.Delays {
		for _, other := range c.Processes() {
			delay := netem.RoundTrip(m.Region, other.Region) / 2
			c.Network.Delay(m.Name, other.Name, delay)
			c.Network.Delay(other.Name, m.Name, delay)
		}
	}
	p := &Process{Member: m, Disk: vfs.NewCrashableMem(), cluster: c, isVoter: isVoter}
	p.AsVoter = voter.Member{Name: m.Name, Region: m.Region, Addr: m.Addr}
	p.Outdated.Store(c.held)
	if isVoter && c.options.Watermarks {
		p.SharedMemory = NewSharedMemory()
	}
	return p
}

// Running reports whether the process has been started, and not stopped or crashed since.
func (p *Process) Running() bool { return p.Node != nil || p.Voter != nil }

// Start starts a process that is not running. It does not wait for it to serve.
func (p *Process) Start() {
	c := p.cluster
	c.t.Helper()
	if p.Running() {
		return
	}
	p.plug = &plug{Network: c.Network.Host(p.Name)}
	host := node.Host{FS: storefault.SlowSegments(p.Disk, &p.SyncDelay), Dir: Dir, Network: p.plug, Bind: p.Addr, Logger: c.logger.With("name", p.Name), Format: p.reads}
	if p.isVoter {
		host.FS, host.VoterBytes = storefault.Slow(p.Disk, &p.SyncDelay), c.options.VoterBytes
	}
	if p.WrapDisk != nil {
		host.FS = p.WrapDisk(host.FS)
	}
	var err error
	if p.isVoter {
		config := node.VoterConfig{Host: host, Name: p.AsVoter.Name, Voters: p.listedVoters(), Clock: p.clock, History: c.options.History, Version: version}
		if p.SharedMemory != nil {
			config.Watermark, config.Boot = p.SharedMemory, p.SharedMemory.Boot
		}
		p.Voter, err = node.StartVoter(config)
	} else {
		p.Node, err = p.startNode(host)
	}
	if err != nil {
		c.t.Fatalf("start %s: %v", p.Name, err)
	}
}

func (p *Process) reads() format.Level {
	if p.Outdated.Load() {
		return p.cluster.options.Format
	}
	return format.Newest
}

func (p *Process) clock() time.Time {
	p.awaitCPU()
	return time.Now().Add(time.Duration(p.Skew.Load()))
}

// isSimulated reports whether the caller is under testing/synctest, whose clock has no monotonic reading.
func isSimulated() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal would ignore the very difference that is sought.
}

func (p *Process) startNode(host node.Host) (*node.Node, error) {
	c := p.cluster
	keys, err := auth.NewKeyring(Key, "")
	if err != nil {
		return nil, err
	}
	listener, err := p.listenForClients()
	if err != nil {
		return nil, err
	}
	config := node.Config{
		Host: host, Self: p.Member, Initial: c.initial, Voters: c.voters,
		Listener: listener, Keys: keys, MemoryBytes: c.options.MemoryBytes, RequestBytes: c.options.RequestBytes, Version: version,
		ColumnBlocks: isSimulated(), History: c.options.History, LogTail: c.options.History, Clock: p.clock,
	}
	if c.options.Configure != nil {
		c.options.Configure(&config)
	}
	return node.Start(config)
}

func (p *Process) listenForClients() (net.Listener, error) {
	if !p.cluster.options.Loopback {
		return p.plug.Listen(p.API)
	}
	if _, _, err := net.SplitHostPort(p.API); err != nil {
		p.API = "127.0.0.1:0"
	}
	listener, err := net.Listen("tcp", p.API)
	if err != nil {
		return nil, err
	}
	p.API = listener.Addr().String()
	// The plug would hide the descriptors, and so keep the port's poller out of the tests. A node acknowledges no write by itself.
	return listener, nil
}

// Stop closes the process cleanly, if it is running.
func (p *Process) Stop() {
	p.SyncDelay.Store(0)
	var err error
	switch {
	case p.Node != nil:
		err = p.Node.Close()
		p.cluster.expectNoLeaks(p.Name, p.Node)
	case p.Voter != nil:
		err = p.Voter.Close()
	}
	p.Node, p.Voter = nil, nil
	if err != nil {
		p.cluster.t.Errorf("close %s: %v", p.Name, err)
	}
}

// Crash cuts the process's power: it says nothing more, and its disk loses what was not synced.
func (p *Process) Crash() {
	survives := p.CutPower(vfs.CrashCloneCfg{})
	p.Stop()
	p.Disk = survives
}

// CutPower is the instant of a crash, for a goroutine of the process itself to choose. It returns what survives of
// the disk, which the test must put in its place once it has stopped the process.
func (p *Process) CutPower(unsynced vfs.CrashCloneCfg) *vfs.MemFS {
	p.unplug()
	if p.SharedMemory != nil {
		p.SharedMemory = p.SharedMemory.takeAway()
	}
	return p.Disk.CrashClone(unsynced)
}

// Stagings counts the files of a running node that are no layer of its store: shares, finished or not, and any that have leaked.
// It counts each spill too.
func (p *Process) Stagings() int {
	files, err := storefault.Segments(p.Disk, Dir)
	spills, listErr := p.Disk.List(p.Disk.PathJoin(Dir, "store", "piles"))
	if err := errors.Join(err, disk.IgnoreNotExist(listErr)); err != nil {
		p.cluster.t.Fatal(err)
	}
	return len(spills) + len(files) - p.Node.Replica.Store().Layers().Len()
}

// CopyDisk returns what would be on the process's disk after a crash now.
func (p *Process) CopyDisk() *vfs.MemFS { return p.Disk.CrashClone(vfs.CrashCloneCfg{}) }

func (p *Process) unplug() { p.plug.pulled.Store(true) }

// LoseFile removes a file from the directory of a process that is down, if it is there.
func (p *Process) LoseFile(name string) {
	_ = p.Disk.Remove(p.Disk.PathJoin(Dir, name))
}
