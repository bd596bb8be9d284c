package feed

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/log/feed/publisher"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
)

// The voters are stopped and copied, and one is started again. The copy runs at other addresses, and swaps that voter.
func TestANodeDoesNotWriteToACopyOfItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, kill: map[string]func(){}}
		var originals, copies []voter.Member
		disks := map[string]*vfs.MemFS{}
		for _, region := range netem.Regions()[:3] {
			originals = append(originals, voter.Member{Name: region, Region: region, Addr: region})
			copies = append(copies, voter.Member{Name: region, Region: region, Addr: region + "-copy"})
			disks[region] = vfs.NewCrashableMem()
		}
		for _, m := range originals {
			c.startVoter(m, originals, disks[m.Name])
		}
		n := c.addNode("node", originals[0].Region)
		time.Sleep(10 * time.Second)
		c.expectFresh(time.Second, n)

		for _, m := range originals {
			c.kill[m.Addr]()
		}
		for _, m := range copies {
			c.startVoter(m, copies, disks[m.Name].CrashClone(vfs.CrashCloneCfg{}))
		}
		swapped := originals[2]
		c.startVoter(swapped, originals, disks[swapped.Name])
		time.Sleep(10 * time.Second)

		fresh := voter.Member{Name: "fresh", Region: swapped.Region, Addr: "fresh"}
		c.startVoter(fresh, []voter.Member{copies[0], copies[1], fresh}, vfs.NewMem())
		admin := voter.Admin{Endpoint: c.listen("admin", fresh.Region), Addrs: []string{copies[0].Addr}}
		defer admin.Endpoint.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := admin.Move(ctx)
		c.must(err)
		c.must(admin.ChangeMembers(ctx, voter.MemberChange{Add: &fresh, Remove: swapped.Name}))
		time.Sleep(20 * time.Second)

		if _, err := n.Propose(ctx, n.proposal(0)); err == nil {
			t.Fatalf("the copy acknowledged the node's write: its voters are now %v", n.Voters())
		}
	})
}

// startVoter runs a voter on a disk, until c.kill is called for its address.
func (c *cluster) startVoter(m voter.Member, members []voter.Member, disk vfs.FS) *voter.Voter {
	endpoint := c.listen(m.Addr, m.Region)
	v, err := voter.Open(voter.Config{
		Name: m.Name, Members: members, FS: disk, Dir: "log",
		Endpoint: endpoint, Clock: c.trueTime, Logger: slog.New(slog.DiscardHandler),
	})
	c.must(err)
	server := publisher.Serve(endpoint, v, countBytes)
	c.onKill(m.Addr, func() {
		endpoint.Close()
		server.Close()
		v.Close()
	})
	return v
}
