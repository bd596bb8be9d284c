package testcluster

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// Admin returns an operator of the log, whom no cut of the processes' links affects.
func (c *Cluster) Admin() voter.Admin {
	c.t.Helper()
	endpoint, err := mesh.Listen(c.Network.Host("operator"), "", nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(endpoint.Close)
	admin := voter.Admin{Endpoint: endpoint}
	for _, v := range c.voters {
		admin.Addrs = append(admin.Addrs, v.Addr)
	}
	return admin
}

// ListVoter puts a new machine in the list of voters that processes start with, in place of another if that is not
// nil. Its voter has the given name, which may be the other's. The one is not started, and the other is not stopped.
func (c *Cluster) ListVoter(machine, name, region string, old *Process) *Process {
	p := c.newProcess(member(machine, region), true)
	p.AsVoter.Name = name
	c.Voters, c.voters = slices.Clone(c.Voters), slices.Clone(c.voters)
	if i := slices.Index(c.Voters, old); i >= 0 {
		old.lastVoters = slices.Clone(c.voters)
		c.Voters[i], c.voters[i], c.unlisted = p, p.AsVoter, append(c.unlisted, old)
	} else {
		c.Voters, c.voters = append(c.Voters, p), append(c.voters, p.AsVoter)
	}
	return p
}

// KeepConfig has a voter start with the present list of voters from now on.
func (p *Process) KeepConfig() { p.lastVoters = slices.Clone(p.cluster.voters) }

// listedVoters returns the voters in the process's config, which is as it was if the process is no longer listed.
func (p *Process) listedVoters() []voter.Member {
	if p.lastVoters != nil {
		return p.lastVoters
	}
	return p.cluster.voters
}

// StepClock moves a lone voter's clock ahead, and has the log's time follow it, as its operator would.
func (p *Process) StepClock(by time.Duration) {
	p.Skew.Add(int64(by))
	if _, err := p.Voter.Log.AcceptClock(p.cluster.t.Context()); err != nil {
		p.cluster.t.Error(err)
	}
}
