package fetch

import (
	"slices"
	"strings"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/platform/mesh"
	"quillhouse.example/pemba/internal/platform/peers"
	"quillhouse.example/pemba/internal/query/resident"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// stage plays a dispatcher's clock, links and ticker. Every slot has the owners a, b and c, and far in another region.
type stage struct {
	*testing.T
	dispatcher
	near, far      []*placement.Member
	onDisk, costly bool
	within         time.Duration
	// sent has the name of a peer for each frame that was not empty, and landed the arrivals.
	sent   []string
	landed []*Arrival
	// stalled is a peer whose writes do not return.
	stalled string
}

func (s *stage) Serves(ident.Slot) bool                { return s.onDisk }
func (s *stage) Owners(ident.Slot) []*placement.Member { return s.near }
func (s *stage) Remote(ident.Slot) []*placement.Member { return s.far }
func (s *stage) Region() []*placement.Member           { return s.near }

func (s *stage) named(name string) *peer { return s.peers[peerID{name, name}] }

func newStage(t *testing.T) *stage {
	s := &stage{T: t, dispatcher: newDispatcher(), far: []*placement.Member{{Name: "far", Addr: "far", Region: "other"}}}
	s.now, s.routes, s.self = time.Unix(1e9, 0), s, new(placement.Member)
	for _, name := range []string{"a", "b", "c"} {
		s.near = append(s.near, &placement.Member{Name: name, Addr: name})
	}
	for _, m := range append(s.far, s.near...) {
		s.step(func() { s.peerOf(m) })
		s.answer(m.Name, nil)
	}
	return s
}

func (s *stage) step(event func()) {
	w := new(work)
	s.work = w
	event()
	s.nextTick()
	for _, l := range w.landings {
		s.landed = append(s.landed, l.arrival)
	}
	for _, p := range w.dials {
		s.step(func() { s.opened(p, new(mesh.Stream)) })
	}
	for _, f := range w.frames {
		if len(f.bytes) > 0 {
			s.sent = append(s.sent, f.peer.name)
		}
		if f.peer.name != s.stalled {
			s.step(func() { s.written([]frame{f}) })
		}
	}
}

func (s *stage) request(subjectName string) {
	at := &replica.Snapshot{Plan: new(plan.Plan)}
	name := list.Name{Side: list.Probe, Type: new(plan.Type), Kind: new(plan.Kind), SubjectName: subjectName}
	s.step(func() {
		s.start([]*flight{{question: question{Name: name, at: at, costly: s.costly}, view: resident.View{Snapshot: at}, within: s.within}})
	})
}

// answer has a peer acknowledge its oldest frame, and answer or refuse all its requests.
func (s *stage) answer(name string, err error) {
	p := s.named(name)
	var replies []reply
	for number := range p.pending.all() {
		replies = append(replies, reply{request: p.pending.take(number), err: err})
	}
	s.step(func() {
		s.acknowledged(p, false)
		s.settle(&p.source, replies)
	})
}

func (s *stage) wait(d time.Duration) {
	end := s.now.Add(d)
	for !s.tickAt.IsZero() && !s.tickAt.After(end) {
		s.now = s.tickAt
		s.step(s.tick)
	}
	s.now = end
}

func (s *stage) expectSent(want string) {
	s.Helper()
	if got := strings.Join(s.sent, " "); got != want {
		s.Errorf("requests went to %q, want %q", got, want)
	}
	s.sent = nil
}

func TestALateRequestGoesToTheNextOwnerAndAtLastToAnotherRegion(t *testing.T) {
	s := newStage(t)
	s.request("")
	s.wait(patience.Least)
	s.expectSent("a")
	s.wait(2 * tickEvery)
	s.expectSent("b")
	s.wait(regionWait / 2)
	s.expectSent("")
	s.wait(3 * regionWait)
	s.expectSent("c far")
	s.answer("far", nil)
	s.answer("a", nil)
	if len(s.landed) != 1 || s.landed[0].Err != nil {
		t.Errorf("the arrivals are %v", s.landed)
	}
}

func TestASlowOrColdPeerIsPassedOverUntilItAnswersInTime(t *testing.T) {
	s := newStage(t)
	s.request("")
	s.step(func() { s.acknowledged(s.named("a"), true) })
	s.answer("a", nil)
	s.request("")
	s.answer("b", nil)
	s.expectSent("a b")
	s.wait(pingEvery + tickEvery)
	s.answer("a", nil)
	s.request("")
	s.expectSent("a")
}

func TestAFlightThatNobodyAnswersFails(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		s := newStage(t)
		s.onDisk = onDisk
		s.request("")
		if s.wait(flightTimeout - tickEvery); len(s.landed) > 0 {
			t.Errorf("it ended early, with %v", s.landed[0].Err)
		}
		if s.wait(2 * regionWait); len(s.landed) != 1 || s.landed[0].Err == nil {
			t.Errorf("the arrivals are %v", s.landed)
		}
	}
}

func TestRefusalsAndBrokenLinksTurnAFlightAtOnce(t *testing.T) {
	s := newStage(t)
	s.request("")
	s.answer("a", errRefused)
	s.step(func() { s.failed(s.named("b"), errSilent) })
	s.expectSent("a b c")
	s.answer("c", errRefused)
	s.wait(tickEvery)
	s.expectSent("a")
	s.answer("a", nil)
	s.wait(reviveTime + tickEvery)
	if s.answer("b", nil); s.health(s.named("b")) != good {
		t.Error("a peer that has come back was not dialed")
	}
	if s.wait(time.Second); !s.tickAt.IsZero() {
		t.Error("an idle dispatcher goes on ticking")
	}
}

func TestRequestsWaitOnlyWhereThatSavesPackets(t *testing.T) {
	frames := func(gap time.Duration) int {
		s := newStage(t)
		for range 100 {
			// Each frame is answered after two gaps.
			s.request("")
			s.wait(gap)
			if p := s.named("a"); p.waited(s.now) >= 2*gap {
				s.answer("a", nil)
			}
		}
		return len(s.sent)
	}
	if often, seldom := frames(gatherTime/10), frames(2*gatherTime); often > 65 || seldom != 100 {
		t.Errorf("100 requests took %d frames when they came often, and %d when they came seldom", often, seldom)
	}
}

func TestInAWideRegionRareRequestsShareFramesOnlyIfThePeerIsSlowerStill(t *testing.T) {
	const gap = 20 * time.Millisecond
	frames := func(answerTime time.Duration) int {
		s := newStage(t)
		s.near, s.far = s.near[:1], nil
		s.routes = wideRegion{s}
		for range 100 {
			s.request("")
			s.wait(gap)
			if p := s.named("a"); p.waited(s.now) >= answerTime {
				s.answer("a", nil)
			}
		}
		return len(s.sent)
	}
	if slow, quick := frames(2*gap), frames(gap); slow > 65 || quick != 100 {
		t.Errorf("100 requests took %d frames to a slow peer, and %d to a quick one", slow, quick)
	}
}

type wideRegion struct{ routes }

func (r wideRegion) Region() []*placement.Member { return slices.Repeat(r.routes.Region(), 128) }

func TestRequestsForAStalledPeerFitInAFrame(t *testing.T) {
	s := newStage(t)
	s.near, s.far, s.stalled = s.near[:1], nil, "a"
	for name := strings.Repeat("a", 2<<10); len(s.resting) == 0; {
		if s.request(name); len(s.named("a").outbox.bytes) > mesh.MaxFrameBytes {
			t.Fatal("no frame can hold the requests that have gathered")
		}
	}
}

func TestTheWaitThatIsAllowedFollowsMostPeersAndNotOne(t *testing.T) {
	var u peers.Usual
	answer := func(waits ...time.Duration) time.Duration {
		for range 200 {
			for _, wait := range waits {
				u.Note(patience, wait)
			}
		}
		return u.Allowed(patience)
	}
	const quick, late = time.Millisecond, 50 * time.Millisecond
	if got := answer(time.Second, quick, quick); got != patience.Least {
		t.Errorf("with one slow peer of three, %v is allowed", got)
	}
	if got := answer(late); got < 3*late || got > 5*late {
		t.Errorf("with every peer at %v, %v is allowed", late, got)
	}
	if got := answer(time.Minute); got != patience.Most {
		t.Errorf("with every peer at a minute, %v is allowed", got)
	}
	if got := answer(quick); got != patience.Least {
		t.Errorf("once the peers are quick again, %v is allowed", got)
	}
}

func TestACostlyRequestIsGivenLongerByAPeerThatAnswersItsFrames(t *testing.T) {
	s := newStage(t)
	s.costly = true
	s.request("")
	s.step(func() { s.acknowledged(s.named("a"), false) })
	s.wait(diskWait)
	s.expectSent("a")
	if s.wait(costlyTimeout - diskWait); len(s.landed) > 0 {
		t.Errorf("it ended early, with %v", s.landed[0].Err)
	}
	s.expectSent("b c far")
	if s.wait(2 * regionWait); len(s.landed) != 1 || s.landed[0].Err == nil {
		t.Errorf("the arrivals are %v", s.landed)
	}
}

func TestANodeDoesNotInheritTheLinkOfAnotherAtItsAddress(t *testing.T) {
	s := newStage(t)
	s.near[0] = &placement.Member{Name: "heir", Addr: "a"}
	s.request("")
	s.expectSent("heir")
}

func TestTheNextOwnerDoesNotWaitForARequestUnderTheEarlierSchema(t *testing.T) {
	s := newStage(t)
	s.request("")
	p := s.named("a")
	r := p.pending.take(0)
	s.step(func() {
		s.acknowledged(p, false)
		s.settle(&p.source, []reply{{request: r, err: errRefused, again: new(*r.question)}})
	})
	s.expectSent("a a b")
}
