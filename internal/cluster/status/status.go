// Package status describes a whole cluster as one of its nodes can see it, and says what is wrong in plain words.
package status

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/log/voter/recovery"
	"quillhouse.example/pemba/internal/model/format"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/succession"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/meter"
)

// Report is the state of a cluster. Its JSON form is what /status.json serves.
type Report struct {
	// SeenFrom names the node that gathered the report.
	SeenFrom string `json:"seen_from"`
	// ClusterID is what a client pins, and a promotion replaces. It is empty until that node has heard from the log.
	ClusterID succession.ID `json:"cluster_id,omitempty"`
	// Leader is empty if no voter that could be reached leads the log.
	Leader   string `json:"leader"`
	Revision uint64 `json:"revision"`
	// Format is the level in force.
	Format  format.Level `json:"format"`
	Regions []Region     `json:"regions"`
	// LagUnknown says that most voters were not heard promptly, so a process may be any amount further behind than its LagMillis.
	LagUnknown bool `json:"lag_unknown,omitempty"`
	// Problems is empty when all is well. The worst comes first.
	Problems []string `json:"problems"`
	// Warnings says what would fire an alert, although nothing has failed.
	Warnings []string `json:"warnings,omitempty"`
	// Stops says in words which voters can be stopped now.
	Stops []string `json:"stops"`
	// Upgrade says what keeps the cluster from the newest format. That is no problem, since an upgrade waits for there to be none.
	Upgrade string `json:"upgrade,omitempty"`
	// Layout says that too few regions have nodes, while that has put nothing at risk. Afterwards it is among the Problems.
	Layout string `json:"layout,omitempty"`

	// region is that of SeenFrom.
	region string
	// logMoves says that records went on reaching this node while it waited for the voters.
	logMoves bool
	// majorityAfter is as in Log.
	majorityAfter time.Duration
	schema        *schema.Schema
	restoring     bool
	awaitsUpgrade bool
	split         string
}

// Program is what a process runs. It is unknown unless the process answers.
type Program struct {
	Version string `json:"version,omitempty"`
	// Format is the highest level that it says it reads.
	Format format.Level `json:"format,omitempty"`
}

// Voter returns the named voter, or nil.
func (r *Report) Voter(name string) *Voter {
	for _, v := range r.voters() {
		if v.Name == name {
			return v
		}
	}
	return nil
}

func (r *Report) voters() (voters []*Voter) {
	for _, region := range r.Regions {
		voters = append(voters, region.voters()...)
	}
	return voters
}

func (r Region) voters() []*Voter {
	return slices.DeleteFunc([]*Voter{r.Voter, r.SecondVoter}, func(v *Voter) bool { return v == nil })
}

// Region is one region's voter, if it has one, and its nodes.
type Region struct {
	Name  string `json:"name"`
	Voter *Voter `json:"voter"`
	// SecondVoter is there while one voter of the region is replacing the other.
	SecondVoter *Voter `json:"second_voter,omitempty"`
	Nodes       []Node `json:"nodes"`
}

// Voter is one member of the log.
type Voter struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Condition sums up the rest in a word or two.
	Condition string `json:"condition"`
	Reachable bool   `json:"reachable"`
	Program
	Serving bool `json:"serving"`
	// Problem is the voter's own account of why it does not serve.
	Problem string `json:"problem,omitempty"`
	// Learner says that it is new, and does not vote yet.
	Learner bool `json:"learner"`
	// Demoted says that it was silent, and has no vote until it has caught up.
	Demoted bool `json:"demoted"`
	// Unvouched says that it has restarted, and that too few others answer for it to recover by itself.
	Unvouched bool   `json:"unvouched"`
	Revision  uint64 `json:"revision"`
	LagMillis int64  `json:"lag_ms"`
	// Trimmed is the revision through which it has dropped the log.
	Trimmed uint64 `json:"trimmed"`
	// SafeToStop says that the log would carry on without it. Otherwise IfStopped says what would happen.
	SafeToStop bool   `json:"safe_to_stop"`
	IfStopped  string `json:"if_stopped,omitempty"`
	// NoWatermark says why it could not prove its disk current after a restart, if it could not.
	NoWatermark string `json:"no_watermark,omitempty"`

	progress progress
	// purged is a revision such that its disk has nothing that had been removed by then.
	purged tuple.Revision
	// inTouch names the recovered voters that it hears from, itself included.
	inTouch []string
	// heardLately names the other members that have sent it anything within leaseTime.
	heardLately []string
	// unheard names the members that it does not hear at all.
	unheard []string
	// impairment is its own judgement of itself, and impaired holds those of inTouch that it would not count on.
	impairment voter.Impairment
	impaired   []voter.Peer
	// stalled says that it is waiting for its disk.
	stalled bool
	// copying says that it votes, and is not Serving only because it has a copy to finish.
	copying bool
	// stillFor is how long its log has stood still.
	stillFor time.Duration
	// lacksKeys says that it needs another voter to look up idempotency keys.
	lacksKeys bool
	// changingVotes says that it knows of a vote that is being given or taken.
	changingVotes bool
	// prompt says that it answered within voterTimeout, and leaderless that it lacks only a leader to serve.
	prompt, leaderless bool
	// starting says that it has only just started.
	starting  bool
	testimony recovery.Report
	slowness  slowness
	links     map[string]link
	// isFar says that it answered late for its own slow links.
	isFar bool
	// awaiting says that it waits for a voter that is no member.
	awaiting bool
	// doubtsAddress says that it waits because a voter is at an unexpected address.
	doubtsAddress bool
	// amongCopies says that it or a voter that it hears has a copied disk, and too few have their own.
	amongCopies bool
	// knownDemoted names the voter that it knows to be demoted, if any.
	knownDemoted string
	// stuckCopy is what it keeps failing to copy from the others.
	stuckCopy string
	// reseatObstacle is what it knows to hold up a change of the voters.
	changeObstacle string
	// logIsSmall is as in voter.Status.
	logIsSmall bool
	// displaced says that its disk belongs at another address.
	displaced bool
	// wrongTime is what it knows to be wrong with the log's time, and wrongClock with its own clock.
	wrongTime, wrongClock string
}

// Node is one node. Only what the placement knows is set unless it is Reachable.
type Node struct {
	Name string `json:"name"`
	API  string `json:"api"`
	Cell int    `json:"cell"`
	// State is its placement.State.
	State string `json:"state"`
	// Condition sums up the rest in a word or two.
	Condition string `json:"condition"`
	Reachable bool   `json:"reachable"`
	Program
	// Fresh says that it can prove its data recent enough to answer checks.
	Fresh bool `json:"fresh"`
	// Warming says that it is reading its relationships into memory, and answers more slowly meanwhile.
	Warming   bool   `json:"warming"`
	Revision  uint64 `json:"revision"`
	LagMillis int64  `json:"lag_ms"`
	// Slots counts those that it serves, and MissingSlots those that it has yet to copy.
	Slots        int    `json:"slots"`
	MissingSlots int    `json:"missing_slots"`
	StoreBytes   uint64 `json:"store_bytes"`
	FreeBytes    uint64 `json:"free_bytes"`
	meter.Load
	// KeyErrors says what is wrong with its key file, if anything.
	KeyErrors string `json:"key_errors,omitempty"`
	// Stranger says what answers at its address, if that is another process.
	Stranger string `json:"stranger,omitempty"`

	progress progress
	// purged is a revision such that its disk has nothing that had been removed by then.
	purged tuple.Revision
	cover  controller.Cover
	// diskIsFull tells a disk with no byte free from one that cannot be measured.
	diskIsFull bool
	// addr is its address on the mesh, and the rest are as in controller.NodeStatus.
	addr       string
	complaints []controller.Complaint
	syncTime   time.Duration
	resuming   bool
	warnings   []string
}
