package voter

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/log/voter/trailcopy"
	"quillhouse.example/pemba/internal/model/change"
)

// unlistedFolder cannot list the pages of the trail until a time.
type unlistedFolder struct {
	vfs.FS
	until time.Time
}

func (f unlistedFolder) List(dir string) ([]string, error) {
	if f.PathBase(dir) == trailFolder && time.Now().Before(f.until) {
		return nil, errors.New("too many open files")
	}
	return f.FS.List(dir)
}

// refill starts a voter again on an empty disk.
func (g *group) refill(h *host, wrap func(vfs.FS) vfs.FS) {
	g.kill(h)
	wipe(h)
	h.wrap = wrap
	g.start(h)
	g.awaitServing(h)
}

func failingUntil(mendedAt time.Time) func(vfs.FS) vfs.FS {
	return func(fs vfs.FS) vfs.FS { return failingFolder{fs, mendedAt} }
}

// mustWait fails unless a change of members is still waiting after 40 s.
func (g *group) mustWait(r MemberChange) {
	g.Helper()
	if err := g.admin().ChangeMembers(g.within(40*time.Second), r); !errors.Is(err, context.DeadlineExceeded) {
		g.Fatalf("the change of members did not wait: %v", err)
	}
}

func TestASwapWaitsForANewVoterThatIsShortOfSpace(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		var freeBytes atomic.Uint64
		freeBytes.Store(50 << 30)
		fresh.wrap = func(fs vfs.FS) vfs.FS { return gauged{slowTrail(fs), &freeBytes} }
		fresh.history, o.members = trailHistory, append(o.members, fresh.member)
		o.start(fresh)
		swap := MemberChange{Add: &fresh.member, Remove: old.member.Name}
		time.AfterFunc(5*time.Second, func() { freeBytes.Store(200 << 20) })
		o.mustWait(swap)
		freeBytes.Store(50 << 30)
		o.must(o.admin().ChangeMembers(o.within(2*time.Minute), swap))
		o.kill(old)
		o.mustHaveTrail(fresh)
	})
}

func TestAVoterThatCannotReadItsTrailDoesNotSayThatItHasNone(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		second := o.swap(o.hosts[0], "eu-west")
		o.kill(second)
		mendedAt := time.Now().Add(10 * time.Second)
		second.wrap = func(fs vfs.FS) vfs.FS { return unlistedFolder{fs, mendedAt} }
		o.start(second)
		o.awaitServing(second)
		o.mustHaveTrail(o.swap(second, "us-east"))
	})
}

func TestTheOnlyVoterWithTheTrailDoesNotLeaveWhileItIsDown(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		holder, mendedAt := o.hosts[0], time.Now().Add(time.Minute)
		for _, h := range o.hosts[1:] {
			o.refill(h, failingUntil(mendedAt))
		}
		time.Sleep(5 * time.Second)
		o.kill(holder)
		o.mustWait(MemberChange{Remove: holder.member.Name})
		o.start(holder)
		o.must(o.admin().ChangeMembers(o.within(time.Minute), MemberChange{Remove: holder.member.Name}))
		o.kill(holder)
		o.mustHaveTrail(o.hosts[1])
	})
}

// cutOffTheOnlyKeys leaves two voters without their keys, and out of reach of the third, which has them.
func (g *group) cutOffTheOnlyKeys() (heal func()) {
	emptied := g.hosts[:2]
	var filled atomic.Bool // A full disk holds up their copies until the cut.
	filled.Store(true)
	g.kill(g.hosts...)
	for _, h := range emptied {
		g.must(h.disk.RemoveAll(h.disk.PathJoin("log", keysFolder)))
		h.wrap = func(fs vfs.FS) vfs.FS { return fillable{fs, &filled} }
	}
	g.start(g.hosts...)
	g.awaitServing(g.hosts...)
	for _, h := range emptied {
		g.eventually(h.member.Name+" lacks keys", func() bool { return h.keys.Incomplete() != 0 })
	}
	heal = g.cut(emptied, g.hosts[2:])
	filled.Store(false)
	return heal
}

func TestKeysAreNotGivenUpHoweverLongAVoterIsSilent(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, wantKept func(...*host)) {
		heal := g.cutOffTheOnlyKeys()
		time.Sleep(time.Minute)
		if receipt, err := g.keyed(g.hosts[0], 1, 0); err == nil {
			g.Fatalf("a repeat was answered without the keys, with revision %d", receipt.Revision)
		}
		g.write(g.hosts[0], "without-a-key")
		heal()
		g.awaitServing(g.hosts...)
		wantKept(g.hosts...)
	})
}

func (g *group) skipCopy(h *host, of string) {
	g.Helper()
	if stuck := h.Status().StuckCopy; !strings.Contains(stuck, of) || !strings.Contains(stuck, "`pemba voter skip-copy "+h.member.Name+"`") {
		g.Fatalf("the status of %s says %q", h.member.Name, stuck)
	}
	if outcome, err := g.admin().SkipCopy(g.within(time.Minute), h.member.Name); err != nil || !strings.Contains(outcome, of) {
		g.Fatalf("skipping the copy gave %q (%v)", outcome, err)
	}
}

func TestTheOperatorCanGiveUpKeys(t *testing.T) {
	withForgottenKey(t, 3, func(g *group, _ func(...*host)) {
		g.cutOffTheOnlyKeys()
		time.Sleep(30 * time.Second)
		g.skipCopy(g.hosts[0], "idempotency keys")
		for i, h := range g.hosts[:2] {
			_, err := g.keyed(h, 2*crowd+i, 0)
			g.must(err)
			g.eventually("it is ready", func() bool { return h.Status().Ready() && h.Status().StuckCopy == "" })
		}
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[2].member.Name}))
	})
}

func TestTheOperatorCanGiveUpTheTrail(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		old, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		fresh.history, fresh.wrap, o.members = trailHistory, failingUntil(time.Now().Add(time.Hour)), append(o.members, fresh.member)
		o.start(fresh)
		var obstacle string
		admin, swap := o.admin(), MemberChange{Add: &fresh.member, Remove: old.member.Name}
		admin.Waiting = func(said string) { obstacle = said }
		if err := admin.ChangeMembers(o.within(time.Minute), swap); err == nil || !strings.Contains(obstacle, "audit trail") {
			o.Fatalf("the swap gave %v, and waited as %q", err, obstacle)
		}
		for _, name := range []string{old.member.Name, "misspelt"} {
			if _, err := admin.SkipCopy(o.within(time.Minute), name); err == nil {
				o.Errorf("%s was said to skip a copy", name)
			}
		}
		o.skipCopy(fresh, "audit trail")
		o.must(admin.ChangeMembers(o.within(time.Minute), swap))
		o.eventually("it is ready", func() bool { return fresh.Status().Ready() && fresh.Status().StuckCopy == "" })
	})
}

func TestEveryRecordHasAPageBeforeItWhateverEntriesLieBetween(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		time.Sleep(2 * time.Second)
		g.kill(g.hosts...)
		g.start(g.hosts...)
		g.awaitServing(g.hosts...)
		time.Sleep(2 * time.Second)
		g.must(g.admin().ChangeMembers(g.within(time.Minute), MemberChange{Remove: g.hosts[2].member.Name}))
		time.Sleep(2 * time.Second)
		h := g.hosts[0]
		var earlier []byte
		for _, r := range g.records(h, 0) {
			encoded := change.AppendRecord(nil, &r)
			if r.Revision > 1 {
				if page, err := h.recordsBefore(g.Context(), trailcopy.LinkTo(r.Revision, encoded)); err != nil || !bytes.Equal(page, earlier) {
					g.Errorf("the page before revision %d has %d bytes of %d (%v)", r.Revision, len(page), len(earlier), err)
				}
			}
			earlier = append(earlier, encoded...)
		}
	})
}

func TestAVoterThatIsAddedHasTheTrailWhenItVotes(t *testing.T) {
	withOldTrail(t, 1, func(o *oldTrail) {
		first, fresh := o.hosts[0], o.addHost("fresh", "eu-west")
		fresh.history, fresh.wrap, o.members = trailHistory, slowTrail, append(o.members, fresh.member)
		o.start(fresh)
		o.must(o.admin().ChangeMembers(o.within(2*time.Minute), MemberChange{Add: &fresh.member}))
		o.refill(first, nil)
		o.eventually("the first is ready", func() bool { return first.Status().Ready() })
		o.mustHaveTrail(first)
	})
}

func TestARestartHidesNoUnfinishedCopyOfTheTrail(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		h := o.hosts[2]
		o.refill(h, slowTrail)
		o.kill(h)
		o.start(h)
		for ctx := o.within(2 * time.Minute); !h.Status().Ready(); time.Sleep(10 * time.Millisecond) {
			o.must(ctx.Err())
		}
		o.mustHaveTrail(h)
	})
}

func TestAVoterRemembersThatNoOtherHasMoreOfTheTrail(t *testing.T) {
	withOldTrail(t, 3, func(o *oldTrail) {
		mendedAt := time.Now().Add(30 * time.Second)
		for _, h := range o.hosts {
			o.refill(h, failingUntil(mendedAt))
		}
		time.Sleep(time.Until(mendedAt) + trailInterval)
		h := o.hosts[0]
		o.kill(h, o.hosts[2])
		o.start(h)
		time.Sleep(5 * time.Second)
		o.overrideAmong(o.hosts[:2]...)
		o.eventually("it is ready", func() bool { return h.Status().Ready() })
		if _, err := o.read(h, 0); !errors.Is(err, change.ErrTrimmed) {
			o.Errorf("the start of the trail was not lost: %v", err)
		}
	})
}
