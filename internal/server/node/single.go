package node

import (
	"errors"
	"sync/atomic"
	"time"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/disk"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/pace"
)

// singleStart is how long a single node keeps its first clients waiting, since they have no other node to try.
const singleStart = 3 * time.Second

// These name the two members of StartSingle, their addresses and their folders.
const (
	SingleVoter = "log"
	SingleNode  = "node"
)

// StartSingle starts a whole cluster of one voter and one node in this process. They meet on a network
// in memory, so only the listener takes a port. It sets the config's members and network itself.
func StartSingle(c Config) (*Node, error) {
	const region = "local"
	network, dir := mesh.NewMemory(), c.Dir
	host := func(name string) Host {
		return Host{FS: c.FS, Dir: c.FS.PathJoin(dir, name), Network: network.Host(name), Bind: name, Logger: c.Logger, Format: c.Format, VoterBytes: c.VoterBytes}
	}
	c.Voters = []voter.Member{{Name: SingleVoter, Region: region, Addr: SingleVoter}}
	var governor atomic.Pointer[pace.Governor]
	governor.Store(pace.New(nil)) // Nothing waits until the node's is running.
	logHost := host(SingleVoter)
	logHost.FS = disk.PaceCompactions(c.FS, func() func() { return governor.Load().Pacer(pace.Owner{Class: pace.Upkeep}) })
	v, err := StartVoter(VoterConfig{Host: logHost, Name: SingleVoter, Voters: c.Voters, History: c.History, Clock: c.Clock, Version: c.Version, private: true})
	if err != nil {
		return nil, errors.Join(err, c.Listener.Close())
	}
	c.Host = host(SingleNode)
	c.Self = placement.Member{Name: SingleNode, Region: region, Addr: SingleNode, API: c.Listener.Addr().String()}
	c.Initial = []placement.Member{c.Self}

	n := &Node{process: newProcess()}
	n.own(v.Close)
	n.failWith(v.Done(), v.Err)
	if n, err = n.start(c, singleStart); err == nil {
		n.Feed.SetBesideVoter()
		governor.Store(n.Replica.Store().Governor())
	}
	return n, err
}
