package life

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/format"
)

// maxHosts bounds the machines in a world.
const maxHosts = 7

// world is a cluster of real Machines around a small model of Raft. A copy shares its hosts until it edits them.
type world struct {
	hosts []*host
	owned [maxHosts]bool
	// committed is the longest log that any leader has committed.
	committed []entry
	// left is what may still happen.
	left budget
	// outbids counts the times that one process has claimed its name above another that is waiting too.
	outbids int
	// broken says which promise has been broken, if any has.
	broken string
	gossip gossip
	// coarse has each append bring the whole log, and each old disk end at a committed entry.
	coarse bool
	// onlyEmpty has no lost disk be an old one.
	onlyEmpty bool
	// oneAddress has a second host under a name answer at the address of the first.
	oneAddress bool
	// reboots lets a restart be with a new lockset.
	reboots bool
	// replacedIsOld counts the disk of a host that has been replaced as an old one.
	replacedIsOld bool
	// staleWatermarks has a restart without a watermark leave the earlier run's in place, as an earlier release would.
	staleWatermarks bool
	// currentConfigs has each present member start with the list of the present members.
	currentConfigs bool
	// replays has a search go on once no entry can be lost, for what a voter tells Raft as it catches up.
	replays bool
	// snapshot is a host as it once was, with its memory. It is taken only before a search.
	snapshot   *host
	snapshotOf int
	histories
	// flaw takes a fix out, and watch is shown every step.
	flaw  flaw
	watch func(h *host, before Phase, actions []Action)
	// deciding is Membership.Deciding, unless its fix is taken out.
	deciding func(applied, last Membership, self uint64) Membership
}

// gossip says how news of runs and claims spreads, which decides most of a search's size.
type gossip int

const (
	// sparse news travels only with moves that change something else.
	sparse gossip = iota
	// free news also travels with any ping.
	free
	// instant news reaches everyone after each start or recovery, and a report comes before each message to a voter that
	// has followed no leader. Everything else can still be cut off.
	instant
)

// flaw changes an event on its way to a machine, so that the machine lacks what a fix gave it.
type flaw func(*View, Event) Event

// entry is a change of members if it has a membership, and otherwise empty or a batch of writes.
type entry struct {
	term uint64
	// election counts those before its author's. Unlike a term, it is not used again after disks are put back.
	author, election   int
	membership         *Membership
	empty, beginsEpoch bool
}

// disk is what survives a restart. Its log is replaced, never changed. Entries are applied as soon as they are committed.
type disk struct {
	log    []entry
	commit int
	term   uint64
	note   Note
}

type host struct {
	Member
	disk
	lockset Lockset
	machine Machine
	now     time.Duration
	// starts counts the runs under the host's name.
	starts int
	// forgot is set from the loss of a disk until the voter has recovered.
	forgot bool
	// superseded is set, if that makes its disk an old one, once another host has recovered under its name since it did.
	superseded bool
	// strayed is set if its disk is of a discarded history.
	strayed bool
	// firstNote is the note on an old copy of the disk.
	firstNote Note
	// watermarked is the disk that a stale watermark stands for, or nil.
	watermarked *disk
	leads       bool
	election    int
	// match holds how many entries each host has acknowledged to this leader.
	match [maxHosts]int
}

// newWorld founds a log of voters named a, b and so on, which a leads. Then it members the learners.
func newWorld(voters, learners int) *world {
	w := &world{left: ample, gossip: free, deciding: Membership.Deciding}
	var members []Member
	for i := range voters + learners {
		name := string(rune('a' + i))
		members = append(members, Member{Name: name, Region: name, Addr: name})
		w.hosts = append(w.hosts, &host{Member: members[i], lockset: locksetOf(i)})
	}
	all := hostSet(1<<len(members) - 1)
	for i := range members {
		w.start(i, members[:max(voters, i+1)])
	}
	for i := range voters {
		w.hear(i, 1<<voters-1)
	}
	w.elect(0, 1<<voters-2)
	w.replicateAll(0, all)
	for i := voters; i < len(members); i++ {
		w.propose(0, append(slices.Clone(w.hosts[0].members().List), MemberState{Member: members[i], Learner: true}))
		w.replicateAll(0, all)
		w.hear(i, all)
		w.replicateAll(0, all)
	}
	for i := range members {
		w.hear(i, all)
	}
	for _, h := range w.hosts {
		h.firstNote = h.note
	}
	return w
}

// locksetOf returns the lockset of the host with an index.
func locksetOf(i int) Lockset { return Lockset{Folder: uint64(i + 1), Socket: uint64(i + 1)} }

func (w *world) clone() *world {
	next := *w
	next.hosts, next.owned = slices.Clone(w.hosts), [maxHosts]bool{}
	return &next
}

func (w *world) edit(i int) *host {
	if !w.owned[i] {
		h := *w.hosts[i]
		peers := make([]peer, len(h.machine.peers))
		h.machine.peers = slices.Clone(h.machine.peers)
		for j, p := range h.machine.peers {
			peers[j], h.machine.peers[j] = *p, &peers[j]
		}
		w.hosts[i], w.owned[i] = &h, true
	}
	return w.hosts[i]
}

func lastMembership(log []entry) Membership {
	for _, e := range slices.Backward(log) {
		if e.membership != nil {
			return *e.membership
		}
	}
	return Membership{}
}

func (d *disk) members() Membership { return lastMembership(d.log[:d.commit]) }

func (d *disk) last() recovery.Position {
	if len(d.log) == 0 {
		return recovery.Position{}
	}
	return recovery.Position{Term: d.log[len(d.log)-1].term, Index: uint64(len(d.log))}
}

func (w *world) counted(h *host) Membership {
	return w.deciding(h.members(), lastMembership(h.log), h.ID())
}

// counts returns each membership by which a host may count.
func (w *world) counts(h *host) []Membership {
	counted := w.counted(h)
	if bystanders, found := counted.Bystanders(); found && bystanders.Votes(h.ID()) {
		return []Membership{counted, bystanders}
	}
	return []Membership{counted}
}

// isMajority reports whether some hosts are one for a leader or a candidate.
func (w *world) isMajority(h *host, hosts hostSet) bool {
	return slices.ContainsFunc(w.counts(h), func(members Membership) bool {
		votes := 0
		for j := range hosts.each {
			if members.Votes(w.hosts[j].ID()) {
				votes++
			}
		}
		return votes >= members.Quorum()
	})
}

func (w *world) leastQuorum(h *host) int {
	counts := w.counts(h)
	return counts[len(counts)-1].Quorum()
}

// checkCount is called whenever package voter would tell Raft of other voters. They must be a vote at most from the applied ones.
func (w *world) checkCount(h *host) {
	applied, counted := h.members(), w.counted(h)
	if !slices.Equal(applied.List, counted.List) && !applied.oneVoteFrom(counted) {
		w.broken = fmt.Sprintf("%s tells Raft of the voters %s in place of %s", h.Addr, describeMembers(counted.List), describeMembers(applied.List))
	}
}

func (h *host) view() View {
	v := View{Now: h.now, Listened: h.now, Term: h.term, Last: h.last(), AppliedIndex: uint64(h.commit), Members: h.members(), History: h.history()}
	if h.leads {
		v.Leader = h.ID()
	}
	for _, e := range h.log[h.commit:] {
		if e.membership != nil {
			v.Unapplied = append(v.Unapplied, *e.membership)
		}
	}
	return v
}

func (w *world) tell(i int, e Event) { _ = w.step(i, w.hosts[i].view(), e) }

// step is the model's driver. It returns the machine's refusal.
func (w *world) step(i int, v View, e Event) (refusal error) {
	h := w.edit(i)
	if w.flaw != nil {
		flawed := v
		e = w.flaw(&flawed, e)
		v = flawed
	}
	before := h.machine.phase
	actions := h.machine.Step(v, e)
	if w.watch != nil {
		w.watch(h, before, actions)
	}
	for _, action := range actions {
		switch a := action.(type) {
		case SaveNote:
			h.note = h.machine.Note()
		case Reclaim:
			waits := func(other *host) bool { return other.Name == h.Name && other.machine.phase == Surveying }
			if before != "" && w.hostsWhere(waits).size() > 1 {
				w.outbids++
			}
		case Discount:
			for j, other := range w.hosts {
				if other.ID() == a.Voter {
					h.match[j] = 0
				}
			}
		case StartRaft:
			if h.term = max(a.Term, 1); a.Founding {
				h.log, h.commit = []entry{{term: 1, membership: &Membership{Index: 1, List: h.machine.membership.List}}}, 1
			}
			w.tell(i, RaftStarted{})
		case StopRaft:
			h.leads = false
		case Stop:
			h.leads = false
			w.noteStop(h)
		case Serve:
			h.forgot = false
			for j := range w.hostsWhere(func(other *host) bool { return w.replacedIsOld && other.Name == h.Name }).each {
				w.edit(j).superseded = j != i
			}
		case CommitMembership:
			if r := h.machine.membership; int(r.Index) <= len(h.log) && h.log[r.Index-1].term == r.Term {
				w.apply(i, int(r.Index), 0)
			}
		case Propose:
			w.propose(i, a.List)
		case Refuse:
			refusal = a.Err
		}
	}
	return refusal
}

func (w *world) start(i int, listed []Member) { w.startWith(i, listed, false) }

func (w *world) startWith(i int, listed []Member, watermark bool) {
	h := w.edit(i)
	for _, other := range w.hosts {
		if other.Name == h.Name {
			h.starts = max(h.starts, other.starts)
		}
	}
	h.machine, h.now, h.leads = Machine{}, 0, false
	h.starts++
	listed = append(slices.DeleteFunc(slices.Clone(listed), func(m Member) bool { return m.Name == h.Name }), h.Member)
	config := Config{Self: h.Member, Lockset: h.lockset, Listed: listed, Reachable: true}
	started := Started{Config: config, Note: h.note, DiskIsLatest: watermark, Seed: uint64(h.starts)}
	if h.starts == 1 { // Later runs have clocks that are behind, which do not help to order their claims.
		started.Clock = time.UnixMicro(10)
	}
	w.tell(i, started)
}

// greet opens a stream from one host to another, if the first has that address and the second accepts it.
func (w *world) greet(from, to int) bool {
	caller, called := w.hosts[from], w.hosts[to]
	p := caller.machine.peer(called.ID())
	if p == nil || p.Addr != called.Addr || caller.machine.phase == Stopped || called.machine.phase == Stopped {
		return false
	}
	refusal, refused := errors.AsType[*Refusal](w.step(to, called.view(), caller.machine.Hello(called.Name)))
	if refused {
		refusal.From = called.ID()
		w.tell(from, refusal)
	}
	return !refused
}

// send delivers the preamble of an envelope.
func (w *world) send(from, to int) {
	sender := &w.hosts[from].machine
	identity, runs := sender.Preamble()
	w.tell(to, Received{From: Incarnation{Voter: sender.id, Run: sender.Claim().Run}, Cluster: identity.Cluster, Identity: identity, Runs: runs})
}

// link has two hosts greet each other and exchange envelopes. It fails if either is refused, stops or claims its name anew.
func (w *world) link(i, j int) bool {
	runs := func() [2]uint64 { return [2]uint64{w.hosts[i].machine.Claim().Run, w.hosts[j].machine.Claim().Run} }
	for range 3 { // A refusal may be answered by a later claim, and a greeting may bring an address.
		before := runs()
		if there, back := w.greet(i, j), w.greet(j, i); there && back {
			w.send(i, j)
			w.send(j, i)
			if runs() == before {
				return w.hosts[i].machine.phase != Stopped && w.hosts[j].machine.phase != Stopped
			}
		}
	}
	return false
}

// contact is link, after every timeout has passed on the second host. Peers with no news for each other need neither.
func (w *world) contact(i, j int) bool {
	a, b := &w.hosts[i].machine, &w.hosts[j].machine
	if w.gossip == instant && a.peer(b.id) != nil && b.peer(a.id) != nil {
		return a.phase != Stopped && b.phase != Stopped
	}
	w.age(j)
	return w.link(i, j)
}

func (w *world) answer(asker, witness int) {
	m := &w.hosts[witness].machine
	said := m.Testify(w.hosts[asker].ID(), w.hosts[asker].machine.view.History.Last, format.Newest)
	said.Saw = recovery.Position{} // At worst, nobody has seen how far the log on an old disk once reached.
	w.tell(asker, Answered{From: m.id, Cluster: m.view.History.Cluster, Testimony: said})
}

// age lets every timeout pass on a host.
func (w *world) age(i int) {
	w.edit(i).now += time.Minute
	w.tell(i, ViewChanged{})
}

// hear lets every timeout pass on a host, which then pings some others, and ticks.
func (w *world) hear(i int, others hostSet) {
	w.age(i)
	for range 3 { // One answer may bring news of a run that voids the earlier ones.
		for j := range others.without(i).each {
			m := &w.hosts[i].machine
			if !m.healthy(m.peer(w.hosts[j].ID())) && w.contact(i, j) {
				w.answer(i, j)
			}
		}
	}
	w.tell(i, Tick{Idle: true})
}

// reaches reports whether two hosts take each other's Raft messages. Neither hears a report unless it must for that.
func (w *world) reaches(i, j int) bool {
	admits := func(to, from int) bool {
		keptInformed := w.gossip == instant && !w.hosts[to].machine.warm
		if keptInformed || !w.hosts[to].machine.Admits(w.hosts[from].ID()) {
			w.answer(to, from)
		}
		m := &w.hosts[to].machine
		return m.Admits(w.hosts[from].ID()) && !m.Diverged(w.hosts[from].ID())
	}
	w.age(i)
	return w.hosts[j].machine.phase.InRaft() && w.contact(i, j) && admits(j, i) && admits(i, j)
}

// elect makes a host the leader, if it may stand, and some others that make a majority all vote for it.
func (w *world) elect(i int, voters hostSet) bool {
	h := w.hosts[i]
	members, term, names := w.counted(h), h.term, []string{h.Name}
	if !h.machine.MayStand() || !members.Votes(h.ID()) || !w.isMajority(h, voters|1<<i) {
		return false
	}
	for j := range voters.each {
		voter := w.hosts[j]
		if slices.Contains(names, voter.Name) || !members.Votes(voter.ID()) || h.last().Before(voter.last()) || !voter.machine.phase.InRaft() {
			return false
		}
		term, names = max(term, voter.term), append(names, voter.Name)
	}
	h = w.edit(i)
	h.match = [maxHosts]int{}
	for range 2 { // One voter may tell the candidate to discount another, which it then asks again.
		for j := range voters.each {
			if h.match[j] == 0 && w.reaches(i, j) && w.hosts[j].machine.MayVoteFor(h.ID(), h.last()) {
				h.match[j] = 1
			}
		}
	}
	for j := range voters.each {
		if h.match[j] == 0 {
			return false
		}
	}
	for j := range voters.each {
		w.edit(j).term, w.edit(j).leads = term+1, false
	}
	h.term, h.leads, h.match = term+1, true, [maxHosts]int{}
	if held := commonPrefix(h.log, w.committed); held < len(w.committed) {
		w.lose("%s leads without the committed entry %d", h.Addr, held+1)
	}
	w.elections++
	h.election = w.elections
	w.extend(i, entry{empty: w.epochs})
	return true
}

func commonPrefix(a, b []entry) (n int) {
	for n < min(len(a), len(b)) && a[n].term == b[n].term && a[n].author == b[n].author {
		n++
	}
	return n
}

// inOffice reports whether a host leads, and has applied the entry that opened its term.
func (h *host) inOffice() bool { return h.leads && h.log[h.commit-1].term == h.term }

// mayPropose reports whether Raft would take a change of members.
func (h *host) mayPropose() bool { return h.inOffice() && lastMembership(h.log[h.commit:]).Index == 0 }

func (w *world) propose(i int, members []MemberState) {
	h := w.hosts[i]
	w.extend(i, entry{membership: &Membership{Index: uint64(len(h.log) + 1), Term: h.term, List: members}})
}

func (w *world) extend(i int, e entry) {
	h := w.edit(i)
	e.term, e.author, e.election = h.term, i, h.election
	h.log = append(slices.Clip(h.log), e)
	h.match[i] = len(h.log)
	w.commit(i)
}

// follow reports whether a host takes a leader's message, which makes it a follower.
func (w *world) follow(i, j int) bool {
	if !w.hosts[i].leads || w.hosts[j].term > w.hosts[i].term || !w.hosts[i].members().Has(w.hosts[j].ID()) || !w.reaches(i, j) {
		return false
	}
	w.edit(j).term, w.edit(j).leads = w.hosts[i].term, false
	return true
}

// refill replaces a follower's log by the leader's snapshot at a committed entry that it lacks. It applies no batch.
func (w *world) refill(i, j, through int) bool {
	if through > w.hosts[i].commit || commonPrefix(w.hosts[i].log, w.hosts[j].log) >= through || !w.follow(i, j) {
		return false
	}
	leader, follower := w.edit(i), w.edit(j)
	follower.log, follower.commit = leader.log[:through], through
	w.tell(j, ViewChanged{})
	w.tell(j, Synced{})
	return true
}

// replicate gives a follower the leader's entries through an index. Its acknowledgement may be lost.
func (w *world) replicate(i, j, through int, acknowledged bool) bool {
	if !w.follow(i, j) {
		return false
	}
	leader, follower := w.edit(i), w.edit(j)
	if commonPrefix(leader.log, follower.log) < through {
		if through < follower.commit {
			w.broken = fmt.Sprintf("%s cuts committed entries from the log of %s", leader.Addr, follower.Addr)
			return true
		}
		follower.log = leader.log[:through]
	}
	w.tell(j, Synced{})
	w.apply(j, min(leader.commit, through), leader.ID())
	if acknowledged {
		leader.match[j] = max(leader.match[j], through)
		w.commit(i)
	}
	return true
}

// replicateAll brings some hosts up to date with a leader, and with what that commits.
func (w *world) replicateAll(i int, followers hostSet) {
	for range 2 {
		for j := range followers.without(i).each {
			w.replicate(i, j, len(w.hosts[i].log), true)
		}
	}
}

// commit advances a leader's commit index. As in etcd's Raft, a change of members counts from when it is applied.
func (w *world) commit(i int) {
	h := w.hosts[i]
	for through := len(h.log); h.leads && through > h.commit && h.log[through-1].term == h.term; through-- {
		var holders hostSet
		for j := range w.hosts {
			if h.match[j] >= through {
				holders |= 1 << j
			}
		}
		if !w.isMajority(h, holders) {
			continue
		}
		if same := commonPrefix(h.log, w.committed); same < min(through, len(w.committed)) {
			w.lose("%s commits a second entry %d", h.Addr, same+1)
		} else if through > len(w.committed) {
			w.committed = h.log[:through]
		}
		w.apply(i, through, h.ID())
		w.commit(i)
		return
	}
}

func (w *world) apply(i, through int, leader uint64) {
	for h := w.edit(i); h.commit < through; {
		e := h.log[h.commit]
		h.commit++
		if e.membership != nil {
			h.leads = h.leads && e.membership.Votes(h.ID())
			w.checkCount(h)
			w.tell(i, ViewChanged{})
			continue
		}
		if e.empty {
			continue
		}
		w.issue(h, e)
		v := h.view()
		v.Leader = leader
		_ = w.step(i, v, Applied{Term: e.term})
	}
}
