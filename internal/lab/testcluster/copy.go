package testcluster

import (
	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/model/placement"
	"time"
)

// Copy returns a cluster on copies of this one's disks, on the same network, with a suffix on every address. None of
// its processes is started. Each shares its original's machine, and so its cuts and delays.
func (c *Cluster) Copy(suffix string) *Cluster {
	other := &Cluster{Network: c.Network, t: c.t, options: c.options, logger: c.logger.With("copy", suffix), held: c.held}
	c.t.Cleanup(other.Stop)
	copyOf := func(p *Process) *Process {
		m := placement.Member{Name: p.Name, Region: p.Region, Cell: p.Cell, Addr: p.Addr + suffix, API: p.Name + "-api" + suffix}
		copied := other.newProcess(m, p.isVoter)
		copied.AsVoter.Name, copied.Disk = p.AsVoter.Name, p.CopyDisk()
		return copied
	}
	// The nodes come first, so that none holds a record which the copied log lacks.
	for _, p := range c.Nodes {
		copied := copyOf(p)
		other.Nodes, other.initial = append(other.Nodes, copied), append(other.initial, copied.Member)
	}
	for _, p := range c.Voters {
		copied := copyOf(p)
		other.Voters, other.voters = append(other.Voters, copied), append(other.voters, copied.AsVoter)
	}
	return other
}

// Stop stops every process, those that are no longer listed included.
func (c *Cluster) Stop() { c.each((*Process).Stop) }

// StartMovedCopy starts a Copy, and declares its move as an operator would.
func (c *Cluster) StartMovedCopy(suffix string) *Cluster {
	other := c.Copy(suffix)
	for _, p := range other.Processes() {
		p.Start()
	}
	time.Sleep(3 * time.Second) // The voters find each other.
	must.Get(other.Admin().Move(c.t.Context()))
	other.AwaitServing()
	return other
}
