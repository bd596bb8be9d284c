package voter

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/log/voter/trailcopy"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

const trailHistory = 10 * time.Minute

// oldTrail is several pages of records that the log has been cut past.
type oldTrail struct {
	*group
	// records are all from the first, and the one at a revision is the first that was made from a time on.
	records  []byte
	last     tuple.Revision
	time     tuple.Time
	revision tuple.Revision
	placed   tuple.Revision
}

func withOldTrail(t *testing.T, n int, test func(*oldTrail)) {
	withHosts(t, n, func(g *group) {
		for _, h := range g.hosts {
			h.history = trailHistory
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		o, h := &oldTrail{group: g}, g.hosts[0]
		time.Sleep(time.Second)
		placed, err := h.Propose(g.within(time.Minute), change.Proposal{
			ReadAt: h.Checkpoint().Revision, Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}},
		})
		g.must(err)
		o.placed = placed.Revision
		for i := range 6 {
			p := touch(h, fmt.Sprint("old", i))
			p.Metadata = make([]byte, trailPageBytes/2)
			rand.Read(p.Metadata)
			receipt, err := h.Propose(g.Context(), p)
			if g.must(err); i == 3 {
				o.time = g.records(h, receipt.Revision-1)[0].Time
			}
			time.Sleep(time.Second)
		}
		o.last = h.Checkpoint().Revision
		o.records, err = o.read(h, 0)
		g.must(err)
		records, err := change.DecodeRecords(o.records)
		g.must(err)
		// On the simulated clock a tick may have the time of the write that follows it.
		o.revision = records[slices.IndexFunc(records, func(r change.Record) bool { return r.Time >= o.time })].Revision
		o.cutLog(h)
		test(o)
	})
}

func (o *oldTrail) cutLog(h *host) {
	for range 3 {
		o.must(h.Trim(o.Context(), h.Checkpoint().Revision, o.placed))
		time.Sleep(time.Minute)
	}
}

func (o *oldTrail) read(h *host, after tuple.Revision) (all []byte, _ error) {
	for from := after; ; {
		records, last, err := h.ReadArchive(o.within(time.Second), after, 100<<10)
		if err != nil {
			return nil, err
		}
		if all, after = append(all, records...), last; last >= o.last {
			return all[:len(all)-len(change.SkipRecords(all, int(o.last-from)))], nil
		}
	}
}

func (o *oldTrail) mustHaveTrail(h *host) {
	o.Helper()
	if records, err := o.read(h, 0); err != nil || !bytes.Equal(records, o.records) {
		o.Fatalf("%s has %d bytes of the trail's %d (%v)", h.member.Name, len(records), len(o.records), err)
	}
	if after, whole, err := h.Since(o.time); err != nil || !whole || after != o.revision-1 {
		o.Fatalf("%s finds revision %d after %d (%v, %v)", h.member.Name, o.revision, after, whole, err)
	}
}

func (o *oldTrail) startFresh(name, region string) *host {
	fresh := o.addHost(name, region)
	fresh.history, o.members = trailHistory, append(o.members, fresh.member)
	o.start(fresh)
	return fresh
}

func (o *oldTrail) swap(old *host, region string) *host {
	fresh := o.startFresh("new-"+old.member.Name, region)
	o.must(o.admin().ChangeMembers(o.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
	o.kill(old)
	o.members = slices.DeleteFunc(o.members, func(m Member) bool { return m == old.member })
	return fresh
}

func TestTheTrailOutlivesEveryVoter(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		for _, old := range slices.Clone(o.hosts) {
			o.mustHaveTrail(o.swap(old, old.member.Region))
		}
		o.mustHaveTrail(o.swap(o.hosts[3], o.hosts[3].member.Region))
	})
}

// The copy is slow here, so that the old voter would leave first if nothing waited for it.
func TestALoneVoterHandsOnItsTrailWhichThenAges(t *testing.T) {
	for _, how := range []string{"replace", "add and remove"} {
		t.Run(how, func(t *testing.T) {
			withOldTrail(t, 1, func(o *oldTrail) {
				old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
				fresh.history, fresh.wrap, o.members = trailHistory, slowTrail, append(o.members, fresh.member)
				o.start(fresh)
				swap := MemberChange{Add: &fresh.member, Remove: old.member.Name}
				if how != "replace" {
					o.must(o.admin().ChangeMembers(o.within(time.Minute), MemberChange{Add: swap.Add}))
					o.refill(fresh, slowTrail) // It had the trail before it got its vote.
					time.Sleep(time.Second)
					o.eventually("it says that it copies", func() bool { return fresh.Status().CopyingTrail && !fresh.Status().Ready() })
					swap.Add = nil
				}
				o.must(o.admin().ChangeMembers(o.within(2*time.Minute), swap))
				o.kill(old)
				o.mustHaveTrail(fresh)

				o.kill(fresh)
				o.members = o.members[1:]
				o.start(fresh)
				o.awaitServing(fresh)
				time.Sleep(2 * archiveInterval)
				o.mustHaveTrail(fresh)

				time.Sleep(trailHistory)
				if names, err := fresh.disk.List(fresh.trail.folder.Dir); err != nil || len(names) > 0 {
					o.Errorf("after the history there are the pages %v (%v)", names, err)
				}
			})
		})
	}
}

func TestASwapThatMeetsAnOutageStillHandsOnTheTrail(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		fresh.history, fresh.wrap, o.members = trailHistory, slowTrail, append(o.members, fresh.member)
		o.start(fresh)
		swapped, admin, ctx := make(chan error, 1), o.admin(), o.within(5*time.Minute)
		go func() { swapped <- admin.ChangeMembers(ctx, MemberChange{Add: &fresh.member, Remove: old.member.Name}) }()
		o.eventually("a page is copied", func() bool { return len(fresh.trail.folder.Pages()) > 0 })
		heal := o.cut([]*host{old}, []*host{fresh})
		time.Sleep(46 * time.Second)
		heal()
		o.must(<-swapped)
		o.kill(old)
		o.mustHaveTrail(fresh)
	})
}

func TestASwapWhoseCopyStallsStillHandsOnTheTrail(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		mendedAt := time.Now().Add(time.Minute)
		fresh.wrap = func(fs vfs.FS) vfs.FS { return failingFolder{fs, mendedAt} }
		fresh.history, o.members = trailHistory, append(o.members, fresh.member)
		o.start(fresh)
		o.must(o.admin().ChangeMembers(o.within(2*time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
		o.kill(old)
		time.Sleep(time.Until(mendedAt) + 2*trailInterval)
		o.mustHaveTrail(fresh)
	})
}

// failingFolder takes no page of the trail until a time.
type failingFolder struct {
	vfs.FS
	until time.Time
}

func (f failingFolder) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.PathBase(f.PathDir(name)) == trailFolder && time.Now().Before(f.until) {
		return nil, errors.New("too many open files")
	}
	return f.FS.Create(name, category)
}

func TestAnEmptiedVoterIsNotReadyBeforeItHasTheTrail(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		h := o.hosts[2]
		o.kill(h)
		wipe(h)
		h.wrap = slowTrail
		o.start(h)
		for ctx := o.within(2 * time.Minute); !h.Status().Ready(); time.Sleep(10 * time.Millisecond) {
			o.must(ctx.Err())
		}
		o.mustHaveTrail(h)
	})
}

func TestAShortageOfSpaceKeepsACopiedTrailThatIsWithinItsShare(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		var freeBytes atomic.Uint64
		freeBytes.Store(50 << 30)
		fresh.wrap = func(fs vfs.FS) vfs.FS { return gauged{fs, &freeBytes} }
		fresh.history, o.members = trailHistory, append(o.members, fresh.member)
		o.start(fresh)
		o.must(o.admin().ChangeMembers(o.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
		o.kill(old)
		freeBytes.Store(200 << 20)
		if time.Sleep(3 * trailInterval); !fresh.shortOfRoom() {
			o.Fatal("the disk is not short of space")
		}
		o.mustHaveTrail(fresh)
	})
}

// gauged is a large disk, with as much free as it is told to report.
type gauged struct {
	vfs.FS
	freeBytes *atomic.Uint64
}

func (g gauged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: g.freeBytes.Load()}, nil
}

func TestADeadVotersReplacementDoesNotWaitForTheTrail(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		old := o.hosts[2]
		o.kill(old)
		time.Sleep(6 * time.Second)
		fresh := o.addHost("fresh", old.member.Region)
		fresh.history, fresh.wrap, o.members[2] = trailHistory, slowTrail, fresh.member
		o.start(fresh)
		o.must(o.admin().ChangeMembers(o.within(time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
		if !fresh.lacksTrail() {
			o.Error("the swap waited for the copy")
		}
		time.Sleep(time.Minute)
		o.mustHaveTrail(fresh)
	})
}

func TestACopiedTrailIsMendedAndBelongsToItsLog(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		h, other := o.hosts[2], o.hosts[0]
		o.kill(h)
		wipe(h)
		o.start(h)
		time.Sleep(20 * time.Second)
		o.mustHaveTrail(h)

		names, err := h.disk.List(h.trail.folder.Dir)
		o.must(err)
		for _, name := range names[1:] {
			file, err := h.disk.Create(h.disk.PathJoin(h.trail.folder.Dir, name), "")
			o.must(err)
			o.must(file.Close())
		}
		if _, err := o.read(h, 0); !errors.Is(err, change.ErrTrimmed) {
			o.Fatalf("damaged pages gave %v", err)
		}
		time.Sleep(2 * trailInterval)
		o.mustHaveTrail(h)

		// Its log is replaced, and the pages that it has no longer lead up to it.
		o.kill(h)
		o.cutLog(other)
		o.start(h)
		time.Sleep(20 * time.Second)
		o.mustHaveTrail(h)
		o.last = h.Checkpoint().Revision
		mine, err := o.read(h, 0)
		o.must(err)
		if theirs, err := o.read(other, 0); err != nil || !bytes.Equal(mine, theirs) {
			o.Errorf("the trails differ (%v)", err)
		}

		if records, err := other.recordsBefore(o.Context(), trailcopy.Link{Revision: o.revision}); err == nil {
			o.Errorf("a record of another history was given %d bytes to follow", len(records))
		}
	})
}

// slowFolder takes ten seconds to begin each page of the trail.
type slowFolder struct{ vfs.FS }

func slowTrail(fs vfs.FS) vfs.FS { return slowFolder{fs} }

func (s slowFolder) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s.PathBase(s.PathDir(name)) == trailFolder {
		time.Sleep(10 * time.Second)
	}
	return s.FS.Create(name, category)
}

// The other two have lost their disks, and cannot take the copy.
func TestTheLastHolderOfTheTrailIsNotSwappedOutWhileItIsSilent(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		holder, others := o.hosts[0], slices.Clone(o.hosts[1:])
		var blocked atomic.Bool
		blocked.Store(true)
		for _, h := range others {
			o.kill(h)
			wipe(h)
			h.wrap = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, trailFolder+"/") && blocked.Load() {
						return syscall.EIO
					}
					return nil
				}))
			}
			o.start(h)
			o.awaitServing(h)
			time.Sleep(5 * time.Second)
		}
		o.kill(holder)
		fresh := o.startFresh("fresh", holder.member.Region)
		swap := MemberChange{Add: &fresh.member, Remove: holder.member.Name}
		if err := o.admin().ChangeMembers(o.within(time.Minute), swap); err == nil {
			o.Fatal("the last holder has left")
		}
		o.start(holder)
		blocked.Store(false)
		o.must(o.admin().ChangeMembers(o.within(2*time.Minute), swap))
		o.kill(holder)
		o.mustHaveTrail(fresh)
	})
}
