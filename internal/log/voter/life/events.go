package life

import (
	"log/slog"
	"time"
)

// Event is something that has happened to a voter: one of the types below, a Hello or a *Refusal.
type Event interface{ happen(*Machine) }

// Config is what a process is started with.
type Config struct {
	Self    Member
	Lockset Lockset
	// Listed are the voters in its config file.
	Listed []Member
	// Reachable says that other voters could call it, and Private that its disk belongs at any address.
	Reachable, Private bool
	// Copied says that its files are known to be copies.
	Copied bool
}

type (
	// Started begins a life, with the note from the disk, the wall clock's time and a random number.
	Started struct {
		Config Config
		Note   Note
		// DiskIsLatest is set if the watermark shows that the disk is as the last run on it left it.
		DiskIsLatest bool
		Clock        time.Time
		Seed         uint64
	}
	// Tick comes many times a second.
	Tick struct {
		// DiskBusy is set while a write is being synced, one of Raft's is queued, or the log is being read again.
		// Idle is set if Raft has nothing more to write either.
		DiskBusy, Idle bool
		// MayDemote is set if the voter leads, no change of members is under way, and the cluster's format has demotion.
		// DemotedKeepsUp is then set if a demoted voter has all but the latest entries.
		MayDemote, DemotedKeepsUp bool
		// Stalled is set unless the log has just committed.
		Stalled bool
		// LongHung then holds the voters whose disks have not answered for DemotionTime. They can vouch for no new run.
		LongHung []uint64
		// HeardByOthers holds those that another voter has found up within about that time.
		HeardByOthers []uint64
	}
	// Received comes before the contents of each envelope. Identity is nil if it is as before.
	Received struct {
		From     Incarnation
		Cluster  Cluster
		Identity *Identity
		Runs     []Incarnation
	}
	// Answered brings a peer's answer to a ping of this run.
	Answered struct {
		From      uint64
		Cluster   Cluster
		Testimony Testimony
	}
	// RaftStarted follows StartRaft.
	RaftStarted struct{}
	// Synced follows each write to the disk.
	Synced struct{}
	// Applied follows each batch. Break is set if it marks an accepted loss.
	Applied struct {
		Term  uint64
		Break bool
	}
	// ViewChanged follows a change of the leader or of the applied members.
	ViewChanged struct{}
	// Override is the operator's word that a majority may go on without the others.
	// NewCluster says that none of the others has ever held data.
	Override struct{ AcceptLoss, NewCluster bool }
	// Move is the operator's word that the voters have left some addresses.
	Move struct{ Former []string }
)

func (ViewChanged) happen(*Machine) {}

// Action is something that the driver must do.
type Action interface{ action() }

type (
	// SaveNote writes the Note to the disk, before any entry that comes later.
	SaveNote struct{}
	// Connect opens streams to a peer under this run's Claim, in place of any that it has.
	Connect struct{ Member }
	// Disconnect forgets a peer.
	Disconnect struct{ Voter uint64 }
	// Reclaim says that this is a new run. It opens every stream again, and drops the answers to the last run's pings.
	Reclaim struct{}
	// Discount ends the streams from a peer, and withdraws its votes and acknowledgements.
	Discount struct{ Voter uint64 }
	// DoubtReads distrusts the confirmations of reads that are out, since the run has replaced one that may have given them.
	DoubtReads struct{ Run uint64 }
	// StartRaft starts Raft in a term in which the voter casts no new vote. Founding first writes the Membership as entry 1.
	StartRaft struct {
		Term     uint64
		Founding bool
	}
	// StopRaft stops Raft as a crash would, but that the writes which it has asked for are still made.
	StopRaft struct{}
	// Serve says that the voter has recovered.
	Serve struct{}
	// CommitMembership commits the Membership's entry, if the log holds it. A leader that has removed itself sends nothing more,
	// and its followers might otherwise wait for ever for its vote, which its longer log makes it refuse.
	CommitMembership struct{}
	// Propose appends a change of members.
	Propose struct{ List []MemberState }
	// Refuse is the answer to the Hello, Override or Move.
	Refuse struct{ Err error }
	// Stop ends the process.
	Stop struct{ Err error }
	// Say tells the operator something.
	Say struct {
		Level   slog.Level
		Message string
		Args    []any
	}
)

func (SaveNote) action()         {}
func (Connect) action()          {}
func (Disconnect) action()       {}
func (Reclaim) action()          {}
func (Discount) action()         {}
func (DoubtReads) action()       {}
func (StartRaft) action()        {}
func (StopRaft) action()         {}
func (Serve) action()            {}
func (CommitMembership) action() {}
func (Propose) action()          {}
func (Refuse) action()           {}
func (Stop) action()             {}
func (Say) action()              {}
