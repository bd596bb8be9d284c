package voter

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"quillhouse.example/pemba/internal/lab/netem"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// crowdedMemory holds fewer keys than crowd.
const crowdedMemory, crowd = 512 << 10, 5000

func (g *group) keyed(h *host, key int, digest byte) (change.Receipt, error) {
	p := touch(h, "a")
	binary.BigEndian.PutUint32(p.Key[:], uint32(key))
	p.ID, p.Digest[0], p.Result = change.RequestID{}, digest, 7
	return h.Propose(g.within(time.Minute), p)
}

// withForgottenKey runs a test once key 1 is in no voter's memory, and its record in no voter's log.
func withForgottenKey(t *testing.T, voters int, test func(g *group, wantKept func(...*host))) {
	withHosts(t, voters, func(g *group) {
		for _, h := range g.hosts {
			h.memory = crowdedMemory
		}
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		time.Sleep(time.Second)
		h := g.hosts[0]
		placed, err := h.Propose(g.within(time.Minute), change.Proposal{
			ReadAt: h.Checkpoint().Revision, Body: change.Body{Kind: change.Placement, Data: []byte{byte(format.Oldest)}},
		})
		g.must(err)
		first, err := g.keyed(h, 1, 0)
		g.must(err)
		time.Sleep(30 * time.Second)
		var writers sync.WaitGroup
		for i := range crowd {
			writers.Go(func() {
				if _, err := g.keyed(h, 2+i, 0); err != nil {
					g.Error(err)
				}
			})
		}
		writers.Wait()
		time.Sleep(8 * time.Minute)
		g.must(h.Trim(g.within(time.Minute), h.Checkpoint().Revision, placed.Revision))
		time.Sleep(30 * time.Second)
		if _, state, _, _ := h.tail.read(0, 0); state.RebuiltFrom() <= first.Revision {
			g.Fatal("the key is still in memory")
		}
		test(g, func(hosts ...*host) {
			g.Helper()
			for _, h := range hosts {
				if again, err := g.keyed(h, 1, 0); err != nil || again != first {
					g.Fatalf("the repeat at %s gave %+v (%v), want %+v", h.member.Name, again, err, first)
				}
				if _, err := g.keyed(h, 1, 1); !errors.Is(err, change.ErrKeyReused) {
					g.Fatalf("another request with the key gave %v at %s", err, h.member.Name)
				}
			}
		})
	})
}

func TestAKeyThatMemoryHasNoRoomForOutlastsRestarts(t *testing.T) {
	for _, voters := range []int{1, 3} {
		withForgottenKey(t, voters, func(g *group, wantKept func(...*host)) {
			wantKept(g.hosts...)
			g.kill(g.hosts...)
			g.start(g.hosts...)
			g.awaitServing(g.hosts...)
			wantKept(g.hosts...)
		})
	}
}

func TestARefilledVoterCopiesTheKeysThatTheLogNoLongerHas(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		for i, h := range g.hosts { // In the end no voter has the index that took the key.
			g.kill(h)
			if i == 0 {
				g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
			} else {
				h.disk = vfs.NewCrashableMem()
			}
			g.start(h)
			g.awaitServing(h)
			wantKept(h)
			g.eventually("the keys to be copied", func() bool { return h.keys.Incomplete() == 0 })
		}
		wantKept(g.hosts...)
	})
}

// slowKeys makes each write to a voter's index take seconds, as the copy of a large one does.
func slowKeys(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, keysFolder+"/manifest.new") {
			time.Sleep(4 * time.Second)
		}
		return nil
	}))
}

func TestAVoterLeavesOnlyOnceItsKeysHaveBeenCopied(t *testing.T) {
	withForgottenKey(t, 1, func(g *group, wantKept func(...*host)) {
		old := g.hosts[0]
		fresh := g.addHost("fresh", old.member.Region)
		fresh.wrap = slowKeys
		g.members = append(g.members, fresh.member)
		g.start(fresh)
		g.must(g.admin().ChangeMembers(g.within(5*time.Minute), MemberChange{Add: &fresh.member, Remove: old.member.Name}))
		g.kill(old)
		if fresh.keys.Incomplete() != 0 {
			g.Error("the old voter left before its keys were copied")
		}
		wantKept(fresh)
	})
}

// mustStay fails if a voter would let another be removed, once prepare has run in its loop.
func (g *group) mustStay(judge, leaver *host, prepare func(*core)) {
	g.Helper()
	var needed bool
	_, err := judge.await(g.Context(), func(c *core, w waiter) {
		prepare(c)
		needed = c.mayNeedKeysOf(leaver.member.ID(), 0)
		w.answer(0, nil)
	})
	if g.must(err); !needed {
		g.Errorf("%s could be removed before its keys are copied", leaver.member.Name)
	}
}

func TestTheOnlyVoterWithTheKeysDoesNotLeaveWhileItIsSilent(t *testing.T) {
	withForgottenKey(t, 2, func(g *group, wantKept func(...*host)) {
		whole, emptied := g.hosts[0], g.hosts[1]
		g.kill(emptied)
		wipe(emptied)
		emptied.wrap = slowKeys
		g.start(emptied)
		g.eventually("the copy begins", func() bool { return emptied.keys.Incomplete() != 0 })
		g.mustStay(emptied, whole, func(c *core) { c.peers[whole.member.ID()].report = nil })
		time.Sleep(time.Second) // Until they have heard from each other again.
		g.must(g.admin().ChangeMembers(g.within(5*time.Minute), MemberChange{Remove: whole.member.Name}))
		g.kill(whole)
		wantKept(emptied)
	})
}

func TestAVoterThatHasJustGoneOrIsStillEmptyLacksTheKeys(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, _ func(...*host)) {
		g.kill(g.hosts[1:]...)
		time.Sleep(time.Second)
		g.mustStay(g.hosts[0], g.hosts[0], func(*core) {}) // Their last reports still count.
		wipe(g.hosts[1])
		g.start(g.hosts[1]) // Without the third, it waits.
		time.Sleep(5 * time.Second)
		g.mustStay(g.hosts[0], g.hosts[0], func(*core) {})
	})
}

func TestNewVotersCannotOutvoteTheOnlyOneWithTheKeys(t *testing.T) {
	withForgottenKey(t, 1, func(g *group, wantKept func(...*host)) {
		first := g.hosts[0]
		for _, region := range netem.Regions()[1:3] {
			fresh := g.addHost(region, region)
			fresh.wrap = slowKeys
			g.members = append(g.members, fresh.member)
			g.start(fresh)
			g.must(g.admin().ChangeMembers(g.within(5*time.Minute), MemberChange{Add: &fresh.member}))
			if fresh.keys.Incomplete() != 0 {
				g.Errorf("%s votes before it has the keys", region)
			}
		}
		g.kill(first)
		wantKept(g.hosts[1:]...)
	})
}

// An operator goes on to the other voters' disks as soon as the first is ready.
func TestARefilledVoterIsReadyOnlyOnceItHasTheKeys(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		refilled, others := g.hosts[0], g.hosts[1:]
		g.kill(refilled)
		wipe(refilled)
		g.start(refilled)
		g.eventually("the refilled voter is ready", func() bool { return refilled.Status().Ready() })
		g.kill(others...)
		for _, h := range others {
			g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
		}
		g.start(others...)
		g.awaitServing(g.hosts...)
		wantKept(g.hosts...)
	})
}

func TestALearnerIsNotReady(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		fresh := g.addHost("fresh", "eu-west")
		g.members = append(g.members, fresh.member)
		g.start(fresh)
		var adding sync.WaitGroup
		adding.Go(func() {
			if err := g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Add: &fresh.member}); err != nil {
				g.Error(err)
			}
		})
		g.eventually("the new voter is ready", func() bool { return fresh.Status().Ready() })
		if slices.ContainsFunc(fresh.Status().Peers, func(p Peer) bool { return p.Learner }) {
			g.Error("a voter was ready before it had a vote")
		}
		adding.Wait()
	})
}

func TestKeysAreNotGivenUpWhileAVoterIsBrieflySilent(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		emptied, whole := g.hosts[:2], g.hosts[2]
		g.kill(g.hosts...)
		for _, h := range emptied {
			g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
		}
		g.start(g.hosts...)
		for slices.ContainsFunc(emptied, func(h *host) bool { return h.Status().Recovering }) {
			time.Sleep(time.Millisecond)
		}
		heal := g.cut(emptied, []*host{whole})
		time.Sleep(11250 * time.Millisecond)
		heal()
		g.awaitServing(g.hosts...)
		wantKept(g.hosts...)
	})
}

// fillable is a large disk, of which another program may take all but a little.
type fillable struct {
	vfs.FS
	filled *atomic.Bool
}

func (d fillable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.filled.Load() {
		return vfs.DiskUsage{TotalBytes: 50 << 20, AvailBytes: 512 << 10}, nil // Only revocations fit.
	}
	return vfs.DiskUsage{TotalBytes: 50 << 20, AvailBytes: 40 << 20}, nil
}

// refit restarts voters on disks that are filled together.
func (g *group) refit(hosts ...*host) *atomic.Bool {
	filled := new(atomic.Bool)
	g.kill(hosts...)
	for _, h := range hosts {
		h.wrap = func(fs vfs.FS) vfs.FS { return fillable{fs, filled} }
	}
	g.start(hosts...)
	g.awaitServing(g.hosts...)
	time.Sleep(2 * time.Second)
	return filled
}

func keyedRevocation(h *host, key byte) change.Proposal {
	p := touch(h, "gone")
	p.ID, p.Key[len(p.Key)-1] = change.RequestID{}, key
	p.Updates[0].Delete, p.Present = true, []tuple.Key{p.Updates[0].Key}
	return p
}

func TestAVoterThatIsShortOfSpaceLeavesNewKeysToOthersAndForgetsNone(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		short, roomy := g.hosts[0], g.hosts[1]
		filled := g.refit(short)
		filled.Store(true)
		time.Sleep(10 * time.Second)
		p := keyedRevocation(roomy, 1)
		first, err := roomy.Propose(g.within(time.Minute), p)
		g.must(err)
		time.Sleep(2 * time.Minute)
		if stored, err := short.keys.Find(g.Context(), p.Idempotency); err != nil || stored.Revision != 0 {
			g.Errorf("a disk that is short of space took a key: %+v, %v", stored, err)
		}
		if found, err := short.findKey(g.within(time.Second), p.Idempotency, p.ReadAt); err != nil || found != first {
			g.Errorf("during the shortage the key gave %+v (%v), want %+v", found, err, first)
		}
		_, err = short.Propose(g.within(time.Second), keyedRevocation(short, 2))
		g.must(err)

		filled.Store(false)
		g.eventually("the keys to be copied", func() bool { return short.keys.Incomplete() == 0 })
		if stored, err := short.keys.Find(g.Context(), p.Idempotency); err != nil || stored != first {
			g.Errorf("after the shortage the key gave %+v (%v), want %+v", stored, err, first)
		}
		wantKept(g.hosts...)
	})
}

func TestVotersThatAreMostlyShortOfSpaceStoreTheKeysOfRevocations(t *testing.T) {
	for _, size := range []struct{ voters, short int }{{1, 1}, {3, 2}} {
		withForgottenKey(t, size.voters, func(g *group, wantKept func(...*host)) {
			filled, h := g.refit(g.hosts[:size.short]...), g.hosts[0]
			filled.Store(true)
			time.Sleep(10 * time.Second)
			p := keyedRevocation(h, 1)
			first, err := h.Propose(g.within(time.Minute), p)
			g.must(err)
			time.Sleep(2 * time.Minute)
			for _, h := range g.hosts {
				if stored, err := h.keys.Find(g.Context(), p.Idempotency); err != nil || stored != first {
					g.Errorf("%s has %+v (%v) for the key, want %+v", h.member.Name, stored, err, first)
				}
			}
			filled.Store(false)
			time.Sleep(time.Second)
			wantKept(g.hosts...)
		})
	}
}

// The removal is proposed while the other's last report still counts, and commits once that has been refilled.
func TestAVoterThatIsEmptiedAsTheOtherLeavesTakesItsKeys(t *testing.T) {
	for _, leaverStops := range []bool{false, true} {
		withForgottenKey(t, 2, func(g *group, wantKept func(...*host)) {
			leaver, stayer := g.emptyOneAsTheOtherLeaves()
			if leaverStops {
				g.kill(leaver, stayer)
				g.start(stayer)
				g.eventually("status names the leaver", func() bool { return strings.Contains(stayer.Status().StuckCopy, leaver.member.Name) })
				g.start(leaver)
			} else {
				heal := g.cut([]*host{leaver}, []*host{stayer})
				time.Sleep(time.Minute)
				heal()
			}
			wantKept(stayer)
		})
	}
}

func (g *group) emptyOneAsTheOtherLeaves() (leaver, stayer *host) {
	leaver, others := g.split()
	stayer = others[0]
	heal := g.cut([]*host{leaver}, others)
	_, err := leaver.await(g.Context(), func(c *core, w waiter) { w.answer(0, c.changeMembers(MemberChange{Remove: leaver.member.Name})) })
	g.must(err)
	g.kill(stayer)
	wipe(stayer)
	stayer.wrap = slowKeys
	heal()
	g.start(stayer)
	g.eventually("the removal", func() bool { return len(stayer.Status().Peers) == 1 && stayer.Status().Serving })
	return leaver, stayer
}

func TestAVoterThatLeftWithTheKeysIsRememberedLongAfter(t *testing.T) {
	for _, skipped := range []bool{false, true} {
		withForgottenKey(t, 2, func(g *group, wantKept func(...*host)) {
			leaver, stayer := g.emptyOneAsTheOtherLeaves()
			restart := func(listed ...Member) {
				g.kill(stayer)
				g.members = listed
				g.start(stayer)
				time.Sleep(time.Minute)
			}
			g.kill(leaver)
			time.Sleep(20 * time.Minute)
			restart(stayer.member)
			if again, err := g.keyed(stayer, 1, 0); err == nil {
				g.Fatalf("the retry was committed again, at revision %d", again.Revision)
			}
			if skipped {
				_, err := stayer.skipCopy()
				g.must(err)
			} else {
				restart(stayer.member, leaver.member)
				g.start(leaver)
				g.awaitServing(stayer)
				wantKept(stayer)
			}
			time.Sleep(10 * time.Minute)
			g.kill(leaver)
			if restart(stayer.member); stayer.Status().CopyingKeys {
				g.Errorf("once that was settled, it waits again: %s", stayer.Status().StuckCopy)
			}
		})
	}
}

func TestALearnerThatLacksKeysSkipsNoCopyInVain(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		fresh := g.addHost("fresh", netem.Regions()[3])
		fresh.wrap = slowKeys
		g.members = append(g.members, fresh.member)
		g.start(fresh)
		go func() { _ = g.admin().ChangeMembers(g.within(time.Second), MemberChange{Add: &fresh.member}) }()
		g.eventually("the learner lacks keys", func() bool { return fresh.keys.Incomplete() != 0 })
		heal := g.cut(g.hosts[:3], g.hosts[3:])
		time.Sleep(time.Minute)
		if outcome, err := fresh.skipCopy(); err == nil && strings.Contains(outcome, "idempotency") {
			g.Fatalf("the command said: %s", outcome)
		}
		heal()
		g.eventually("its vote", func() bool { return fresh.Status().Ready() })
		wantKept(fresh)
	})
}

// loseKeys restarts every voter without its index.
func (g *group) loseKeys() {
	g.kill(g.hosts...)
	for _, h := range g.hosts {
		g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
	}
	g.start(g.hosts...)
	g.awaitServing(g.hosts...)
	time.Sleep(30 * time.Second)
}

func TestKeysThatNoVoterHasAreGivenUpOnlyByTheOperator(t *testing.T) {
	for _, voters := range []int{1, 3} {
		withForgottenKey(t, voters, func(g *group, _ func(...*host)) {
			if outcome, err := g.admin().AcceptRepeats(g.within(time.Minute)); err == nil {
				g.Fatalf("with no key lost, the command said: %s", outcome)
			}
			wantRefused := func() {
				for _, h := range g.hosts {
					if again, err := g.keyed(h, 1, 0); !errors.Is(err, change.ErrKeysLost) {
						g.Fatalf("the retry at %s gave revision %d (%v)", h.member.Name, again.Revision, err)
					}
					if s := h.Status(); s.Ready() || !strings.Contains(s.StuckCopy, "`pemba accept-repeats`") {
						g.Errorf("%s is ready (%v), and says %q", h.member.Name, s.Ready(), s.StuckCopy)
					}
				}
				g.write(g.hosts[0], "without-a-key")
			}
			g.loseKeys()
			wantRefused()
			time.Sleep(10 * time.Minute)
			g.kill(g.hosts...)
			g.start(g.hosts...)
			g.awaitServing(g.hosts...)
			time.Sleep(30 * time.Second)
			wantRefused()

			_, err := g.admin().AcceptRepeats(g.within(time.Minute))
			g.must(err)
			for i, h := range g.hosts {
				g.eventually("it is ready", func() bool { return h.Status().Ready() && h.Status().StuckCopy == "" })
				_, err := g.keyed(h, 2*crowd+i, 0)
				g.must(err)
			}
		})
	}
}

// One voter lacks only the newest keys, and the other only the older ones.
func TestVotersWithDifferentGapsCompleteEachOthersKeys(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		short, emptied, whole := g.hosts[0], g.hosts[1], g.hosts[2]
		shortIsFull := g.refit(short)
		shortIsFull.Store(true)
		time.Sleep(10 * time.Second)
		p := keyedRevocation(whole, 1)
		first, err := whole.Propose(g.within(time.Minute), p)
		g.must(err)
		g.eventually("it lacks the newest key", func() bool { return short.keys.Incomplete() != 0 })
		time.Sleep(30 * time.Second)

		g.kill(emptied, whole)
		for _, h := range []*host{emptied, whole} {
			g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
		}
		g.start(emptied, whole)
		g.awaitServing(g.hosts...)
		shortIsFull.Store(false)
		for _, h := range g.hosts {
			g.eventually("the keys to be copied", func() bool { return h.Status().Ready() })
			if found, err := h.keys.Find(g.Context(), p.Idempotency); err != nil || found != first {
				g.Errorf("%s has %+v (%v) for the newest key, want %+v", h.member.Name, found, err, first)
			}
		}
		wantKept(g.hosts...)
	})
}
