package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/feed/publisher"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/watermark"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/storage/replica"
)

// Host is the disk, network and log that a process runs on, and the formats that it reads.
type Host struct {
	FS  vfs.FS
	Dir string
	// Network and Credentials reach the other processes, which in turn reach this one at Bind.
	Network     mesh.Network
	Credentials mesh.Credentials
	Bind        string
	// Addr is the address that they are given for it, which may lead to Bind by way of a name or another interface.
	Addr   string
	Logger *slog.Logger
	Format format.Limit
	// VoterBytes is voter.Config.MemoryBytes, for a process that has a voter.
	VoterBytes int
}

// listen joins the mesh for as long as the process lives.
func (h Host) listen(p *process) (*mesh.Endpoint, error) {
	endpoint, err := mesh.Listen(h.Network, h.Bind, h.Credentials)
	if err != nil {
		return nil, fmt.Errorf("listen for the other processes: %w", err)
	}
	p.closeAtEnd(endpoint.Close)
	return endpoint, nil
}

// VoterConfig is what a voter is made from.
type VoterConfig struct {
	Host
	Name    string
	Voters  []voter.Member
	Version string
	// History is how long the audit trail is. Zero means the default.
	History time.Duration
	// LogTail and DeadAfter are only passed on, with History, to nodes that join through this voter.
	LogTail, DeadAfter time.Duration
	// Clock is the wall clock. Nil means the machine's.
	Clock func() time.Time
	// Boot and Watermark are those of voter.Config. Only tests set them.
	Boot      func() voter.Boot
	Watermark watermark.Memory

	// private is voter.Config.Private.
	private bool
}

// Voter is a running member of the log, and its service to nodes.
type Voter struct {
	*process
	Log *voter.Voter
}

// StartVoter starts a voter. It does not wait for the others.
func StartVoter(c VoterConfig) (*Voter, error) {
	v := &Voter{process: newProcess()}
	if err := v.assemble(c); err != nil {
		return nil, errors.Join(err, v.Close())
	}
	return v, nil
}

// Drain hands the lead to another voter, so that stopping this one pauses no write for an election.
func (v *Voter) Drain(ctx context.Context) { v.Log.Resign(ctx) }

func (v *Voter) assemble(c VoterConfig) error {
	endpoint, err := c.listen(v.process)
	if err != nil {
		return err
	}
	if c.Clock == nil {
		c.Clock = time.Now
	}
	v.Log, err = voter.Open(voter.Config{
		Name: c.Name, Members: c.Voters, FS: c.FS, Dir: c.Dir, Endpoint: endpoint, Clock: c.Clock, Logger: c.Logger,
		History: cmp.Or(c.History, replica.DefaultHistory),
		Format:  c.Format, MemoryBytes: c.VoterBytes, Version: c.Version, Private: c.private, Boot: c.Boot, Watermark: c.Watermark,
	})
	if err != nil {
		return err
	}
	v.closeAtEnd(v.Log.Close)
	c.tellFormat(v.process, endpoint, v.format, func() []string { return v.knownAddrs(c.Voters) })
	v.closeAtEnd(publisher.Serve(endpoint, v.Log, placement.Count).Close)
	v.failWith(v.Log.Done(), v.Log.Err)
	region := v.Log.Status().Region
	answerAsSeed(endpoint, region, Settings{History: c.History, LogTail: c.LogTail, DeadAfter: c.DeadAfter}, func() []string {
		var members []voter.Member
		for _, peer := range v.Log.Status().Peers {
			members = append(members, peer.Member)
		}
		return nearestFirst(members, region)
	})
	return nil
}

func (v *Voter) format() format.Level {
	checkpoint := v.Log.Checkpoint()
	return checkpoint.Format()
}

// knownAddrs adds to the listed voters those of the log, whose list may be an old one.
func (v *Voter) knownAddrs(listed []voter.Member) (addrs []string) {
	for _, m := range listed {
		addrs = append(addrs, m.Addr)
	}
	for _, peer := range v.Log.Status().Peers {
		addrs = append(addrs, peer.Addr)
	}
	return slices.Compact(slices.Sorted(slices.Values(addrs)))
}
