package life

import (
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
)

// hostSet has a bit for each host.
type hostSet uint8

func (s hostSet) has(i int) bool        { return s>>i&1 == 1 }
func (s hostSet) size() int             { return bits.OnesCount8(uint8(s)) }
func (s hostSet) first() int            { return bits.TrailingZeros8(uint8(s)) }
func (s hostSet) without(i int) hostSet { return s &^ (1 << i) }

func (s hostSet) each(yield func(int) bool) {
	for s != 0 && yield(s.first()) {
		s = s.without(s.first())
	}
}

func (s hostSet) String() (names string) {
	for i := range s.each {
		names += string(rune('a' + i))
	}
	return names
}

// budget bounds the moves that make a search deeper. Pings, appends, timeouts and cuts are not bounded.
type budget struct {
	Writes, Elections, Changes, LostAcks, Overrides, Snapshots, Strays int8
	// Demotions counts the changes that a leader makes by itself, in either direction.
	Demotions int8
	// Restarts keep their disks. Losses restart with an empty or an old one, and Twins start beside a voter that lives on.
	Restarts, Losses, Twins int8
	// Resumes are restarts whose watermark shows that the disk is the latest.
	Resumes int8
	// Lapses are long pauses, and Rewinds put a host back with its memory.
	Lapses, Rewinds int8
	// Forgetful is how many voters may have lost a disk and not yet recovered. It is not used up.
	Forgetful int8
}

var ample = budget{Writes: 99, Elections: 99, Changes: 99, LostAcks: 99, Overrides: 99, Restarts: 99, Resumes: 99, Lapses: 99, Rewinds: 99, Losses: 99, Twins: 99, Demotions: 99, Snapshots: 99, Strays: 99, Forgetful: 99}

func spend(left *int8) bool {
	*left--
	return *left >= 0
}

// move is one thing that happens in a world. Whoever it does not name is cut off from it, or frozen. In a script:
//
//	a hears bc       a's timeouts pass, it pings b and c, and it ticks
//	a wins bc        b and c elect a
//	a writes         the leader a appends a batch
//	a sends b 4      b takes a's entries through the fourth, and acknowledges them
//	a leaks b 4      the same, but the acknowledgement is lost
//	a refills b 4    b takes a's snapshot at the fourth entry
//	a promotes d     a proposes that the learner d votes
//	a swaps d 3      the same, in place of the third voter
//	a removes c      a proposes that c leaves
//	a locates d      a proposes the address of the host d for the voter of its name
//	a tends bc 4     a hears b and c, and demotes or promotes a voter. Of the silent ones, the fourth was heard last
//	a restarts       with its disk
//	a reboots        the same, with a new lockset
//	a resumes 1      a restarts with its disk and its watermark. It had not synced the commit of 1 entry
//	a relapses       a restarts with the disk and the watermark that it had before it last restarted without one
//	a lapses         a wakes from a long pause
//	a remembers      a snapshot is taken of a, with its memory
//	a rewinds        a is put back to that, and finds that it has lost time
//	a forgets 3 2    a restarts with an old disk that has 3 entries, 2 of them committed, or with an empty one
//	a doubles 3 2    a new host starts under a's name with such a disk, while a lives on
//	a overrides b    a hears b, and the operator tells it to go on without accepting a loss
//	a opens bc       a hears b and c, and appends its first batch. See histories
//	a reverts        every voter restarts with its first disk
//	a declares       the operator declares that rollback to the leader a
//	a strays         a new host starts with the disk that a had before it
type move struct {
	verb            string
	who             int
	others          hostSet
	entries, commit int
}

func (m move) String() string {
	text := fmt.Sprint(hostSet(1<<m.who), " ", m.verb, " ", m.others, " ", m.entries, " ", m.commit)
	return strings.Join(slices.DeleteFunc(strings.Fields(text), func(word string) bool { return word == "0" }), " ")
}

func parseMove(line string) move {
	words := strings.Fields(line)
	m := move{who: int(words[0][0] - 'a'), verb: words[1]}
	numbers := []*int{&m.entries, &m.commit}
	for _, word := range words[2:] {
		if n, err := strconv.Atoi(word); err == nil {
			*numbers[0], numbers = n, numbers[1:]
			continue
		}
		for _, name := range word {
			m.others |= 1 << (name - 'a')
		}
	}
	return m
}

// play makes a move, and reports whether it was possible. If not, the world is of no further use.
func (w *world) play(m move) bool {
	claim := w.hosts[m.who].machine.Claim()
	possible := w.attempt(m)
	if possible && w.gossip == instant && w.hosts[m.who].machine.Claim() != claim {
		for j := range w.hosts {
			if j != m.who {
				w.link(m.who, j)
			}
		}
	}
	return possible && (!w.replacedIsOld || w.oldAtOnce() <= int(w.left.Forgetful))
}

// oldAtOnce counts the voters that have yet to recover from an old disk. That of a superseded host is one, once it has to be vouched for.
func (w *world) oldAtOnce() int {
	names := map[string]bool{}
	for _, h := range w.hosts {
		if h.forgot || (h.superseded && !h.machine.Sound() && !h.machine.Resumed() && h.machine.phase != Stopped) {
			names[h.Name] = true
		}
	}
	return len(names)
}

func (w *world) attempt(m move) bool {
	h := w.hosts[m.who]
	switch m.verb {
	case "hears":
		before := h.progress()
		w.hear(m.who, m.others)
		return w.gossip == free || w.hosts[m.who].progress() != before
	case "tends":
		return spend(&w.left.Demotions) && w.tend(m)
	case "wins":
		return spend(&w.left.Elections) && w.elect(m.who, m.others)
	case "writes":
		if !h.inOffice() || !h.opened() || h.members().PausesWritesFor(lastMembership(h.log)) {
			return false
		}
		w.extend(m.who, entry{})
		return spend(&w.left.Writes)
	case "sends":
		return m.entries <= len(h.log) && w.replicate(m.who, m.others.first(), m.entries, true)
	case "leaks":
		return m.entries <= len(h.log) && spend(&w.left.LostAcks) && w.replicate(m.who, m.others.first(), m.entries, false)
	case "refills":
		return spend(&w.left.Snapshots) && w.refill(m.who, m.others.first(), m.entries)
	case "opens":
		return w.open(m)
	case "reverts":
		w.revert()
		return true
	case "declares":
		return w.declare(m.who)
	case "strays":
		w.stray(m.who)
		return spend(&w.left.Strays)
	case "promotes", "swaps", "removes", "locates":
		return spend(&w.left.Changes) && w.changeMembers(m)
	case "reboots":
		w.edit(m.who).lockset = locksetOf(int(h.lockset.Socket) + maxHosts - 1)
		fallthrough
	case "restarts":
		if w.staleWatermarks {
			w.edit(m.who).watermarked = new(h.disk)
		}
		w.start(m.who, w.listFor(h))
		return spend(&w.left.Restarts)
	case "resumes":
		w.edit(m.who).commit -= m.entries
		w.startWith(m.who, w.listFor(w.hosts[m.who]), true)
		return spend(&w.left.Resumes)
	case "relapses":
		if h.watermarked == nil {
			return false
		}
		h = w.edit(m.who)
		h.disk, h.watermarked, h.forgot = *h.watermarked, nil, true
		w.startWith(m.who, w.listFor(h), true)
		return spend(&w.left.Losses) && w.hostsWhere(func(h *host) bool { return h.forgot }).size() <= int(w.left.Forgetful)
	case "lapses":
		w.lapse(m.who)
		return spend(&w.left.Lapses)
	case "remembers":
		w.snapshot, w.snapshotOf = h, m.who
		w.owned[m.who] = false
		return true
	case "rewinds":
		w.hosts[m.who], w.owned[m.who] = w.snapshot, false
		back := w.edit(m.who)
		back.starts, back.forgot = h.starts, true
		w.lapse(m.who)
		return spend(&w.left.Rewinds) && w.hostsWhere(func(h *host) bool { return h.forgot }).size() <= int(w.left.Forgetful)
	case "forgets":
		return spend(&w.left.Losses) && w.forget(m.who, m)
	case "doubles":
		twin := *h
		twin.lockset = locksetOf(len(w.hosts))
		if !w.oneAddress {
			twin.Addr = hostSet(1 << len(w.hosts)).String()
		}
		w.hosts = append(w.hosts, &twin)
		return spend(&w.left.Twins) && w.forget(len(w.hosts)-1, m)
	case "overrides":
		w.hear(m.who, m.others)
		refusal := w.step(m.who, w.hosts[m.who].view(), Override{})
		w.tell(m.who, Tick{Idle: true})
		return spend(&w.left.Overrides) && refusal == nil
	}
	panic("no such move: " + m.verb)
}

func (w *world) lapse(i int) {
	h := w.edit(i)
	h.starts++
	w.tell(i, Lapsed{Seed: uint64(h.starts) << 8})
}

func (h *host) progress() [10]any {
	m := &h.machine
	return [...]any{m.phase, m.floor, m.membership.Index, h.commit, m.Claim(), m.note.Lossy, m.displaced(), len(m.awaited()), m.note.Pledge, m.note.Whole}
}

func (w *world) tend(m move) bool {
	h := w.edit(m.who)
	h.now += time.Minute
	if m.entries > 0 {
		if p := h.machine.peer(w.hosts[m.entries-1].ID()); p != nil {
			p.heardAt = h.now
		}
	}
	w.hear(m.who, m.others)
	entries := len(h.log)
	w.tell(m.who, Tick{MayDemote: h.mayPropose(), DemotedKeepsUp: true})
	return len(h.log) > entries
}

// listFor returns the shortest list that a host's config may have: the members on its disk, or else the present ones.
// At worst, it has the addresses at which they began.
func (w *world) listFor(h *host) (listed []Member) {
	r := h.members()
	if present := lastMembership(w.committed); r.Index == 0 || (w.currentConfigs && present.Has(h.ID())) {
		r = present
	}
	for _, s := range r.List {
		listed = append(listed, Member{Name: s.Name, Region: s.Region, Addr: s.Name})
	}
	return listed
}

func (w *world) forget(i int, m move) bool {
	h := w.edit(i)
	if m.entries > len(h.log) || m.commit > h.commit || h.strayed { // With another disk it would be an ordinary replacement.
		return false
	}
	old := disk{log: h.log[:m.entries], commit: m.commit}
	if m.entries > 0 {
		old.term, old.note = old.last().Term, h.firstNote
	}
	h.disk, h.forgot = old, true
	w.start(i, w.listFor(h))
	forgetful := w.hostsWhere(func(h *host) bool { return h.forgot }).size()
	if w.epochs && forgetful >= lastMembership(w.committed).Quorum() {
		w.undeclared = true
	}
	return forgetful <= int(w.left.Forgetful)
}

func (w *world) hostsWhere(holds func(*host) bool) (set hostSet) {
	for i, h := range w.hosts {
		if holds(h) {
			set |= 1 << i
		}
	}
	return set
}

// changeMembers proposes an operator's change. It asks less of a learner than package voter does: only that it has recovered.
func (w *world) changeMembers(m move) bool {
	leader, subject := w.hosts[m.who], w.hosts[m.others.first()]
	members := slices.Clone(leader.members().List)
	switch i := slices.IndexFunc(members, func(s MemberState) bool { return s.Name == subject.Name }); {
	case i < 0 || !leader.mayPropose():
		return false
	case m.verb == "promotes" && members[i].Learner && subject.machine.Sound():
		members[i].Learner = false
	case m.verb == "swaps" && members[i].Learner && subject.machine.Sound():
		members[i].Learner, members[i].Replaces = false, w.hosts[m.entries-1].Name
	case m.verb == "locates" && members[i].Addr != subject.Addr && subject.machine.warm && (subject == leader || w.follow(m.who, m.others.first())):
		members[i].Addr = subject.Addr
	case m.verb == "removes" && leader.members().Restored().Voters() > 2 && leader.members().MayLeave(subject.Name):
		members = leader.members().Without(subject.Name).List
	default:
		return false
	}
	w.propose(m.who, leader.members().Toward(members))
	return true
}

// moves lists what may be possible next.
func (w *world) moves() (all []move) {
	for i, h := range w.hosts {
		offer := func(left int8, m move) {
			if m.who = i; left > 0 {
				all = append(all, m)
			}
		}
		if offer(w.left.Restarts, move{verb: "restarts"}); w.reboots {
			offer(w.left.Restarts, move{verb: "reboots"})
		}
		if offer(w.left.Resumes, move{verb: "resumes"}); h.commit == len(h.log) && h.commit > 2 {
			offer(w.left.Resumes, move{verb: "resumes", entries: 1})
		}
		if offer(w.left.Lapses, move{verb: "lapses"}); w.snapshot != nil && w.snapshotOf == i {
			offer(w.left.Rewinds, move{verb: "rewinds"})
		}
		if h.watermarked != nil {
			offer(w.left.Losses, move{verb: "relapses"})
		}
		if i < len(w.discarded) {
			offer(w.left.Strays, move{verb: "strays"})
		}
		for _, old := range w.oldDisks(h) {
			offer(w.left.Losses, move{verb: "forgets", entries: len(old.log), commit: old.commit})
			offer(w.left.Twins, move{verb: "doubles", entries: len(old.log), commit: old.commit})
		}
		if h.leads {
			w.offerAsLeader(i, offer)
		}
		quorum := w.counted(h).Quorum()
		for others := hostSet(1); others < 1<<len(w.hosts) && h.machine.phase != Stopped; others++ {
			switch {
			case others.has(i):
				continue
			case !h.machine.Sound():
				offer(1, move{verb: "hears", others: others})
				offer(w.left.Overrides, move{verb: "overrides", others: others})
			case others.size() == 1 && w.mayLearn(h, w.hosts[others.first()]): // One that has recovered counts no witnesses.
				offer(1, move{verb: "hears", others: others})
			}
			for silent := range w.hosts {
				if h.leads && others.size()+1 == quorum && silent != i && !others.has(silent) {
					offer(w.left.Demotions, move{verb: "tends", others: others, entries: silent + 1})
				}
			}
			if h.machine.MayStand() && (others.size()+1 == quorum || others.size()+1 == w.leastQuorum(h)) {
				offer(w.left.Elections, move{verb: "wins", others: others})
			}
		}
	}
	return all
}

// mayLearn rules out most of the pings that play would, which is cheaper than trying them.
func (w *world) mayLearn(recovered, other *host) bool {
	newest := max(recovered.machine.membership.Index, other.machine.membership.Index)
	return w.gossip != instant || newest > uint64(recovered.commit)
}

func (w *world) offerAsLeader(i int, offer func(left int8, m move)) {
	h := w.hosts[i]
	offer(w.left.Writes, move{verb: "writes"})
	for others := hostSet(0); others < 1<<len(w.hosts) && !h.opened(); others++ {
		offer(1, move{verb: "opens", others: others})
	}
	for j := range w.hosts {
		for through := 2; through <= h.commit; through++ {
			offer(w.left.Snapshots, move{verb: "refills", others: 1 << j, entries: through})
		}
		offer(w.left.Demotions, move{verb: "tends", others: 1 << j})
		offer(w.left.Changes, move{verb: "promotes", others: 1 << j})
		offer(w.left.Changes, move{verb: "removes", others: 1 << j})
		if w.hosts[j].Addr != w.hosts[j].Name {
			offer(w.left.Changes, move{verb: "locates", others: 1 << j})
		}
		least := max(commonPrefix(h.log, w.hosts[j].log), 2)
		if w.coarse {
			least = len(h.log)
		}
		other := w.hosts[j]
		idle := w.gossip == instant && other.term == h.term && other.commit == h.commit && h.match[j] == len(h.log)
		for through := least; through <= len(h.log) && j != i && other.machine.phase.InRaft() && !idle; through++ {
			offer(1, move{verb: "sends", others: 1 << j, entries: through})
			offer(w.left.LostAcks, move{verb: "leaks", others: 1 << j, entries: through})
		}
	}
}

// oldDisks returns an empty disk, and each earlier length of a host's log, with its last entry committed and not.
// An override promises nothing if a disk is old, so a world that may have one has only empty disks.
func (w *world) oldDisks(h *host) []disk {
	disks := []disk{{}}
	if w.onlyEmpty {
		return disks
	}
	for entries := 2; entries <= len(h.log) && w.left.Overrides == 0 && w.left.Losses+w.left.Twins > 0; entries++ {
		for commit := min(max(entries-1, 2), h.commit); commit <= min(entries, h.commit); commit++ {
			if !w.coarse || commit == entries {
				disks = append(disks, disk{log: h.log[:entries], commit: commit})
			}
		}
	}
	return disks
}
