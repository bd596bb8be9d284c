package feed

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/platform/mesh"
)

func newCluster(t *testing.T) *cluster {
	return &cluster{T: t, network: mesh.NewMemory(), regions: map[string]string{}, kill: map[string]func(){}}
}

// This log has no placement, so a start begins no epoch. To its node, that is as if the voter had kept its memory.
func TestANodeStopsIfTheLogForgetsRecordsInOneEpoch(t *testing.T) {
	for name, away := range map[string]time.Duration{"the log is behind the node": 0, "the log has passed the node": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, disk := newCluster(t), vfs.NewCrashableMem()
				lone := voter.Member{Name: "us-east", Region: "us-east", Addr: "us-east"}
				c.startVoter(lone, []voter.Member{lone}, disk)
				n := c.addNode("node", lone.Region)
				time.Sleep(5 * time.Second)
				c.kill[lone.Addr]()
				copied := disk.CrashClone(vfs.CrashCloneCfg{})
				c.startVoter(lone, []voter.Member{lone}, disk)
				time.Sleep(10 * time.Second)
				c.write(n)
				back := c.isolate(n.name) // An absence alone stops no node.
				time.Sleep(time.Minute)
				back()
				time.Sleep(6 * time.Second)
				c.expectFresh(time.Second, n)
				c.must(n.Err())

				heal := c.isolate(n.name)
				c.kill[lone.Addr]()
				c.startVoter(lone, []voter.Member{lone}, copied)
				time.Sleep(away)
				heal()
				time.Sleep(6 * time.Second)
				if err := n.Err(); err == nil || !strings.Contains(err.Error(), "with their memory") || n.fresh() {
					t.Errorf("the node is fresh: %t, and has stopped with %v", n.fresh(), err)
				}
			})
		})
	}
}

// The first voter's disk is put back from when it was alone, with its config file, and reaches no other voter.
func TestNodesKeepALoneVotersOldDiskFromLeadingAGrownLog(t *testing.T) {
	for name, late := range map[string]bool{"as it starts": false, "once it leads": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, disk := newCluster(t), vfs.NewCrashableMem()
				members := []voter.Member{{Name: "us-east", Region: "us-east", Addr: "us-east"}}
				c.startVoter(members[0], members, disk)
				n := c.addNode("node", "us-east")
				time.Sleep(5 * time.Second)
				copied := disk.CrashClone(vfs.CrashCloneCfg{})
				admin := voter.Admin{Endpoint: c.listen("admin", "us-east"), Addrs: []string{"us-east"}}
				defer admin.Endpoint.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				for _, region := range []string{"us-west", "eu-west"} {
					fresh := voter.Member{Name: region, Region: region, Addr: region}
					members = append(members, fresh)
					c.startVoter(fresh, members, vfs.NewMem())
					c.must(admin.ChangeMembers(ctx, voter.MemberChange{Add: &fresh}))
				}
				time.Sleep(2 * time.Second)
				c.kill["us-east"]()
				time.Sleep(10 * time.Second)
				for _, other := range members[1:] {
					c.network.Cut(other.Addr, "us-east")
				}
				if late {
					c.network.Cut(n.name, "us-east")
				}
				old := c.startVoter(members[0], members[:1], copied)
				if time.Sleep(3 * time.Second); late {
					time.Sleep(time.Second) // A call that a cut has stalled keeps it listening for 3.5 s.
				}
				if old.Status().Serving != late {
					t.Fatalf("the old disk says: %+v", old.Status())
				}
				c.network.Heal(n.name, "us-east")
				time.Sleep(10 * time.Second)
				if stopped := old.Err() != nil; old.Status().Serving || stopped != late {
					t.Fatalf("the old disk has stopped with %v, and says: %+v", old.Err(), old.Status())
				}
				if !late {
					_, err := admin.Override(ctx, false)
					c.must(err)
					time.Sleep(5 * time.Second)
					c.must(old.Err())
				}
			})
		})
	}
}
