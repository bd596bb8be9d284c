package voter

import (
	"slices"
	"strings"
	"time"

	"quillhouse.example/pemba/internal/log/voter/fitness"
	"quillhouse.example/pemba/internal/log/voter/life"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/tuple"
)

// Status is a voter's view of the log, a few tens of milliseconds old at most.
type Status struct {
	// Member is the voter itself.
	Member
	// Cluster is the name of its cluster, or zero if it does not know one yet.
	Cluster [8]byte
	Version string
	// Format is the highest level that it reads.
	Format format.Level
	// Uptime is how long ago it started, or lapsed.
	Uptime time.Duration
	// Leader is the leader's name, or empty if there is none.
	Leader string
	// Serving is set if proposals and reads can succeed here. Otherwise Problem says why not.
	Serving bool
	Problem string
	// Recovering is set from a start until the voter holds all that it may have acknowledged before.
	Recovering bool
	// CopyingKeys is set until it has copied the idempotency keys of another voter, which must keep its disk until then.
	CopyingKeys bool
	// CopyingTrail is set while it copies the audit trail of another voter, which must likewise keep its disk.
	CopyingTrail bool
	// StuckCopy says which of those copies keeps failing, why, and what to do.
	StuckCopy string `cbor:",omitempty"`
	// KeysLost is set while it lacks idempotency keys that no other voter has either.
	KeysLost bool `cbor:",omitempty"`
	// NoWatermark says why it has no watermark, if it has none and would have use for one.
	NoWatermark string `cbor:",omitempty"`
	// Impairment is its own judgement of itself.
	Impairment Impairment `cbor:",omitempty"`
	// Outnumbered is set while it hears from no majority.
	Outnumbered bool `cbor:",omitempty"`
	// ChangingVotes is set while a vote is being given or taken, so that no other can be counted on.
	ChangingVotes bool `cbor:",omitempty"`
	// Outpaced is set while its disk has stalled, and a majority would do much better without it.
	Outpaced bool
	// Late is set while commits reach it late, and OnProbation from when it loses the lead until it may have it again.
	Late, OnProbation bool
	// Weakness says how it is much slower than the others, if it is.
	Weakness fitness.Weakness
	// Unvouched is set while too few other voters answer for it to recover without the operator's override.
	Unvouched bool
	// Awaiting is set while it waits for one that is outside the membership, or by a membership that it has not applied.
	Awaiting bool
	// DoubtsAddress is set while it waits because a voter is at an unexpected address. Problem then says what to do.
	DoubtsAddress bool `cbor:",omitempty"`
	// AmongCopies is set while it or a voter that it hears has a copied disk, and too few have their own.
	AmongCopies bool `cbor:",omitempty"`
	// Unfounded is set while neither it nor any voter that it hears has data, so that an override would found a cluster.
	Unfounded bool
	// Displaced is set while its disk belongs at another address. FormerAddrs are then the voters' addresses on that disk.
	Displaced   bool
	FormerAddrs []string
	// Testimony is what it tells a voter that has restarted.
	Testimony recovery.Report
	// Revision is the last one committed, and Trimmed the last that can no longer be read.
	Revision, Trimmed tuple.Revision
	// Stranger is set while it waits to be vouched for, and an earlier process under its name may live on.
	Stranger bool `cbor:",omitempty"`
	// Purged is a revision up to which no file on its disk has any record.
	Purged tuple.Revision `cbor:",omitempty"`
	// LogIsSmall is set while the log has never been trimmed, and is within the audit trail's share of a disk that has room.
	LogIsSmall bool `cbor:",omitempty"`
	// BatchTerm is the term of the last batch that it has applied.
	BatchTerm uint64
	// StillFor is how long it has applied none.
	StillFor time.Duration `cbor:",omitempty"`
	// Time is the log's time for Revision.
	Time tuple.Time
	// Offset is known only to the leader.
	Offset Offset
	// ClockError is how far its wall clock is ahead of the time that the voters vouch for, if they do.
	ClockError Offset `cbor:",omitempty"`
	// HeadStart is how long before the farthest node this voter hears of a commit, by the distances alone.
	HeadStart time.Duration
	// Haste is how far the log is from needing its writes gathered. DeliveryHaste shortens the waits after a commit.
	Haste, DeliveryHaste Haste `cbor:",omitempty"`
	// SendingLarge is set while a large record is on its way to the nodes, which makes everything behind it late.
	SendingLarge bool `cbor:"Hauling"`
	// MembersChanged is set once the members have ever changed.
	MembersChanged bool `cbor:"Reseated"`
	// ChangeObstacle says what a change of members is waiting for, if anything. It is known only to the leader.
	ChangeObstacle string `cbor:"ReseatObstacle,omitempty"`
	// MembershipIndex is the index of the Raft entry that made the members what they are, or zero if only the config names them.
	MembershipIndex uint64 `cbor:"SeatedAt"`
	// Declared is what its disk holds of declared rollbacks.
	Declared life.Declaration `cbor:",omitzero"`
	// Peers holds the log's current members, this one included. It is shared, and must not be changed.
	Peers []Peer
	// Joining names any other voter that answers and knows of no later members, as one does that is to be added.
	// Former names the voters that have left.
	Joining, Former []string `cbor:",omitempty"`
	// LeftAt has the MembershipIndex at which each of those left, if that is known. It is shared too.
	LeftAt map[string]uint64 `cbor:",omitempty"`
}

// Peer is one member as a voter sees it.
type Peer struct {
	Member
	// Learner is set while a new member catches up, before it votes.
	Learner bool
	// Demoted is set while a voter that was silent has no vote.
	Demoted bool `cbor:",omitempty"`
	// Healthy is set if the member answers and has recovered.
	Healthy   bool
	RoundTrip time.Duration
	// Silence is for how long nothing has come from it.
	Silence time.Duration `cbor:",omitempty"`
	// Sluggish is set if it has lately answered much more slowly than voters usually do.
	Sluggish   bool
	Impairment Impairment `cbor:",omitempty"`
	// Replaced names the member whose place it took, if that is known.
	Replaced string `cbor:",omitempty"`
}

// Votes reports whether the member has a vote.
func (p Peer) Votes() bool { return !p.Learner && !p.Demoted }

// Ready reports whether the voter votes and holds all that the others do, so that the next may be restarted or emptied.
func (s Status) Ready() bool {
	votes := slices.ContainsFunc(s.Peers, func(p Peer) bool { return p.Name == s.Name && p.Votes() })
	return s.Serving && !s.Recovering && !s.CopyingKeys && !s.CopyingTrail && votes
}

// Status returns the voter's view of the log. It is cheap.
func (v *Voter) Status() Status {
	s := *v.status.Load()
	s.LogIsSmall = s.Trimmed == 0 && !v.logIsLarge.Load()
	if !v.lacksTrail() {
		s.Purged = tuple.Revision(v.purged.Load())
	}
	if v.running.Err() != nil {
		s.Serving, s.Leader, s.Problem = false, "", errStopped.Message
	}
	return s
}

func (c *core) publishStatus() {
	own, survey := c.life.Status(), c.life.Survey()
	_, longest := survey.Floor()
	s := &Status{
		Member: c.self, Leader: c.life.NameOf(c.leader), Problem: c.life.Problem(), Recovering: !c.life.Sound(),
		Revision: c.machine.Revision, Trimmed: c.machine.Trimmed, Time: c.machine.Time, HeadStart: c.headStart(), SendingLarge: c.sendingLarge(),
		Unvouched: own.Unvouched, Awaiting: own.Awaiting, Testimony: survey.Self, CopyingKeys: c.lacksKeys(),
		Version: c.config.Version, Format: c.config.Format.Reads(), Uptime: c.uptime() - c.lapsedAt, Outpaced: c.outpaced(),
		Unfounded: !recovery.Founding.Before(longest), Cluster: c.machine.Cluster.Name, MembersChanged: c.life.Membership().Index > recovery.Founding.Index,
		MembershipIndex: c.life.Membership().Index, BatchTerm: c.batchTerm, CopyingTrail: c.lacksTrail() && len(c.members.List) > 1, Haste: c.haste(), DeliveryHaste: c.deliveryHaste(),
	}
	s.Displaced, s.FormerAddrs, s.DoubtsAddress, s.AmongCopies = own.Displaced, own.FormerAddrs, own.DoubtsAddress, own.AmongCopies
	s.Stranger = own.Stranger
	s.Late, s.OnProbation, s.Weakness = c.fitness.Late(), c.onProbation(), c.fitness.Weakness()
	_, _, swapping := c.life.Membership().Swap()
	s.ChangingVotes = swapping || (c.changingMembers() && c.proposed.Voters() != c.members.Voters())
	s.Impairment, s.Outnumbered = c.impairment(c.id), survey.Present() < survey.Quorum()
	if c.stalled() {
		if s.Problem = stallProblem(c.self.Name); c.room.Least() == change.Essential {
			s.Problem += ", because it is full"
		}
	}
	s.Joining, s.Former, s.LeftAt = c.joining(), c.former, c.leftAt
	s.Serving, s.StillFor = s.Problem == "", c.uptime()-c.batchAppliedAt
	s.KeysLost, s.NoWatermark = c.keysAreLost(), c.whyNoWatermark()
	s.StuckCopy, s.Declared, s.ClockError = c.stuckCopy(), c.syncedDeclaration(), c.clock.clockError
	if c.leader == c.id {
		_, s.Offset, _ = c.logTime()
		s.ChangeObstacle = c.changeObstacle()
	}
	for _, memberState := range c.life.Membership().List {
		peer := Peer{Member: c.self, Learner: memberState.Learner, Demoted: memberState.Demoted, Healthy: !s.Recovering}
		if p := c.peers[memberState.ID()]; p != nil {
			peer.Member, peer.RoundTrip = p.Member, p.roundTrip()
			peer.Sluggish = c.fitness.Sluggish(p.id)
			activeAt, _ := c.life.Heard(p.id)
			peer.Healthy, peer.Silence = c.sound(p), c.uptime()-activeAt
		}
		peer.Impairment, peer.Replaced = c.impairment(memberState.ID()), memberState.Replaced
		s.Peers = append(s.Peers, peer)
	}
	c.publishAwareness()
	c.status.Store(s)
}

func stallProblem(name string) string { return "voter " + name + " has a disk that does not answer" }

// Stalled reports whether the voter is waiting for its disk.
func (s Status) Stalled() bool { return strings.HasPrefix(s.Problem, stallProblem(s.Name)) }
