package status

import (
	"fmt"
	"slices"
	"strings"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/model/schema"
)

const (
	// worryingLagMillis is above the log's idle tick, by which a healthy node may seem to lag.
	worryingLagMillis = 1000
	lowDiskBytes      = 1 << 30
	// namedNodes bounds how many nodes one sentence lists.
	namedNodes = 5
)

// symptom is something that can be wrong with a node, and what it means for the operator.
type symptom struct {
	shows   func(Node) bool
	meaning string
}

// symptoms lists the worst first. A node is reported under the first that it shows.
func symptoms(r *Report, logWorks bool) []symptom {
	// A node that is silent or behind does not say which slots it has, so they may not be lost.
	allHeard := !r.hasNode(func(n Node) bool { return !n.Reachable || !n.Fresh })
	slotsLacking := r.hasNode(func(n Node) bool { return n.cover == controller.Nowhere })
	const silent = "No answer: down, paused or cut off"
	return []symptom{
		{
			func(n Node) bool { return !n.Reachable && !logWorks },
			silent,
		},
		{
			func(n Node) bool { return n.Reachable && n.Format < r.Format },
			"Running a version that is too old for the cluster's format. Upgrade it",
		},
		{
			func(n Node) bool { return !n.Fresh && !logWorks },
			"Refusing checks until the log works again",
		},
		{
			func(n Node) bool { return !n.Reachable && n.cover == controller.Nowhere },
			silent + ". No other node can answer for some of those slots, so calls that need them fail. Start again with the same disk",
		},
		{
			func(n Node) bool { return n.lacksSupply() && !allHeard },
			"Lacking slots that no other node can supply now, so calls that need them fail. Nodes that are silent or behind may have them: " +
				"start or reconnect those, with their disks",
		},
		{
			Node.lacksSupply,
			"Lacking slots that no other node can supply, so calls that need them fail. Start a node with a disk that has them. " +
				"Only if that lasts and no such disk is left, restore a backup into a new cluster",
		},
		{
			func(n Node) bool { return !n.Reachable && n.cover == controller.InOtherRegions },
			silent + ". No other node of the region can answer for some of those slots, so checks that need them go to another region, slowly",
		},
		{
			func(n Node) bool { return !n.Reachable && n.State == placement.Out.String() && slotsLacking },
			silent + ". The cluster lacks some slots, and their last copy may be there. Start again with the same disk",
		},
		{
			func(n Node) bool { return !n.Reachable && n.State == placement.Out.String() },
			"No answer, for so long that other nodes took over the slots. Start again, or remove with `pemba leave`",
		},
		{
			func(n Node) bool { return !n.Reachable },
			silent + ". The region's other nodes answer for those slots",
		},
		{
			func(n Node) bool { return !n.Fresh && n.diskIsFull },
			"Disk full, and refusing checks for being behind the log. Enlarge the disk, or remove other programs' files",
		},
		{
			func(n Node) bool { return !n.Fresh },
			"Refusing checks, being cut off from the log or more than 5 s behind it. If that lasts, see the node's own messages",
		},
		{
			func(n Node) bool { return n.diskIsFull },
			"Disk full. Writes are refused there, even revocations, until you enlarge the disk or remove other programs' files",
		},
		{
			func(n Node) bool { return n.FreeBytes > 0 && n.FreeBytes < max(lowDiskBytes, n.StoreBytes/10) },
			"Disk nearly full. A node refuses writes when it has no room",
		},
		{
			func(n Node) bool { return n.MissingSlots > 0 && n.syncTime < worryingSync },
			"Still copying slots from other nodes. Nothing needs doing",
		},
		{
			func(n Node) bool { return n.LagMillis > worryingLagMillis },
			"More than a second behind the log. Checks with new tokens are slower there",
		},
		{
			func(n Node) bool { return n.RefusalsPerSecond > 0 && !logWorks },
			"Refusing some calls until the log works again",
		},
		{
			func(n Node) bool { return n.RefusalsPerSecond > 0 && n.resuming },
			"Serving again, after refusing calls a moment ago. Nothing needs doing",
		},
		{
			func(n Node) bool { return n.RefusalsPerSecond > 0 },
			"Refusing some calls. If that lasts, the region needs more nodes",
		},
		{
			func(n Node) bool { return n.Warming },
			"Still reading relationships into memory, so checks are slower there. Nothing needs doing",
		},
		{
			func(n Node) bool { return n.State == placement.Joining.String() && n.MissingSlots == 0 },
			"Still joining, and waiting to take over the slots that have been copied",
		},
	}
}

// lacksSupply reports whether the node is waiting for slots that no node was found to have.
func (n Node) lacksSupply() bool {
	return n.Fresh && n.MissingSlots > 0 && n.cover == controller.Nowhere
}

// unlisted reports whether the members are known, and the node that asks is not among them.
func (r *Report) unlisted() bool {
	return r.hasNode(func(Node) bool { return true }) && !r.hasNode(func(n Node) bool { return n.Name == r.SeenFrom })
}

func (r *Report) hasNode(matches func(Node) bool) bool {
	return slices.ContainsFunc(r.Regions, func(region Region) bool { return slices.ContainsFunc(region.Nodes, matches) })
}

// diagnose returns what is wrong, worst first.
func diagnose(r *Report) []string {
	q, problems := r.quorum(), []string{}
	if !r.farFromLog() || q.answers() {
		problems = append(problems, diagnoseLog(r)...)
	}
	if isOutage := q.answers() && !q.works() && !r.logMoves; r.hasSlowLinks() && isOutage {
		problems = append(problems, r.describeDistance())
	} else if r.hasSlowLinks() {
		problems = slices.Insert(problems, 0, r.describeDistance())
	}
	problems = append(problems, slices.Concat(diagnoseStrangers(r), diagnoseSchema(r.schema), diagnoseKeys(r))...)
	if r.split != "" {
		problems = slices.Insert(problems, 0, r.split)
	}
	if r.awaitsUpgrade {
		problems = append(problems, fmt.Sprintf("The data has format %d, so upgraded nodes refuse every call. The log raises the format once an upgraded voter leads: upgrade every voter.", r.Format))
	}
	if r.restoring {
		problems = append(problems, "A restore has not finished, so every other call is refused. If `pemba restore` has stopped, run it again with --resume.")
	}
	if r.unlisted() {
		problems = append(problems, r.SeenFrom+": Not a member, so it answers no checks. Either it is about to join and copy its slots, or it has left.")
	}
	all := symptoms(r, q.works() || q.electing() || r.logMoves)
	affected := make([][]string, len(all))
	var silentRegions []Region
	for _, region := range r.Regions {
		if len(region.Nodes) > 0 && !slices.ContainsFunc(region.Nodes, func(n Node) bool { return n.Reachable || n.Condition == unknown }) {
			silentRegions = append(silentRegions, region)
			continue
		}
		for _, n := range region.Nodes {
			if i := slices.IndexFunc(all, func(s symptom) bool { return s.shows(n) }); i >= 0 && n.Condition != unknown {
				affected[i] = append(affected[i], n.Name)
			}
		}
	}
	problems = append(problems, slices.Concat(diagnoseSilentRegions(r, silentRegions), diagnoseSlowRegions(r))...)
	for i, names := range affected {
		if len(names) > 0 {
			problems = append(problems, fmt.Sprintf("%s: %s.", list(names), all[i].meaning))
		}
	}
	return append(problems, slices.Concat(diagnoseComplaints(r), diagnoseBackup(r))...)
}

// diagnoseSilentRegions says whose clients to move. A node that has lost the log can serve nobody, so it never calls for more.
// Slow links look like silence, so a region is called down only once the other voters have lost its voter too.
func diagnoseSilentRegions(r *Report, silent []Region) (problems []string) {
	var names []string
	for _, region := range silent {
		finding, v := ": the region is down, cut off or slow to reach. Send its clients to another, unless its nodes serve when you ask them.", region.Voter
		switch {
		case v != nil && v.Reachable:
			finding = ", but its voter does. They are down, or slow to reach. Ask one of them, and if it does not serve, send its clients to another region."
		case v != nil && slices.ContainsFunc(r.voters(), func(other *Voter) bool { return slices.Contains(other.heardLately, v.Name) }):
			finding = ", and its voter has only just fallen silent. If that lasts, send its clients to another region."
		}
		names, problems = append(names, region.Name), append(problems, "No node of "+region.Name+" answers "+r.SeenFrom+finding)
	}
	if len(names) > 0 && r.cutOffFromLog() {
		return []string{fmt.Sprintf("No node of %s answers %s, so its own region may be the one cut off. "+
			"Ask a node of another region. If the log works for that one, send the clients of %s there.", list(names), r.SeenFrom, r.region)}
	}
	return problems
}

func diagnoseLog(r *Report) []string {
	q := r.quorum()
	problems := slices.Concat(diagnoseLinks(q), diagnoseSlowVoters(r))
	var idle groups
	for _, v := range r.voters() {
		if v.changeObstacle != "" {
			problems = append(problems, fmt.Sprintf("A change of the voters is waiting: %s.", v.changeObstacle))
		}
		if v.wrongClock != "" {
			problems = append(problems, fmt.Sprintf("The clock of voter %s %s. Correct it: expiry needs most of them to be right.", v.Name, v.wrongClock))
		}
		if v.wrongTime != "" {
			problems = append(problems, fmt.Sprintf("If the schema lets relationships expire, checks are refused, as %s.", v.wrongTime))
		}
		switch {
		case v.Condition == unknown && !v.Demoted:
		case !v.Reachable && slices.ContainsFunc(r.Regions, func(region Region) bool { return region.SecondVoter == v }):
			problems = append(problems, fmt.Sprintf("Voter %s does not answer at %s, and a swap in its region has not finished. "+
				"Start or reconnect it. Only if it is gone for good, run `pemba voter remove`.", v.Name, v.Address))
		case !v.Reachable && v.Demoted:
			problems = append(problems, fmt.Sprintf("Voter %s does not answer at %s. It is demoted: it has no vote until it is back and has caught up.", v.Name, v.Address))
		case !v.Reachable:
			problems = append(problems, fmt.Sprintf("Voter %s does not answer at %s.", v.Name, v.Address))
		case v.Demoted && (v.Serving || v.leaderless):
			problems = append(problems, fmt.Sprintf("Voter %s was demoted while it was silent. It votes again once a leader has brought it up to date.", v.Name))
		case v.leaderless && q.electing():
		case v.copying:
			problems = append(problems, fmt.Sprintf("Empty no voter's disk yet, as %s.", v.Problem))
		case !v.Serving:
			idle.add(strings.Replace(v.Problem, "voter "+v.Name, "the voter", 1), v.Name)
		case v.LagMillis > worryingLagMillis:
			problems = append(problems, fmt.Sprintf("Voter %s is more than a second behind the log.", v.Name))
		}
	}
	for _, v := range r.voters() {
		if v.IsShortOfSpace() {
			problems = append(problems, fmt.Sprintf("Voter %s is short of disk space, so writes are refused whenever a majority needs it. Make room there.", v.Name))
		}
		if v.stuckCopy != "" {
			problems = append(problems, fmt.Sprintf("Voter %s.", v.stuckCopy))
		}
	}
	for _, g := range idle {
		problems = append(problems, fmt.Sprintf("%s: Not voting, as %s.", list(g.names), g.reason))
	}
	var summary string
	switch electing := q.electing() || (q.works() && r.Leader == ""); {
	case electing && q.standsStill():
		summary = "The log has no leader, and has committed nothing for over 5 s, so writes fail and every node refuses checks. " +
			"If that lasts, start any voter that is down, and look for slow links or disks among the others."
	case electing:
		summary = "The log has no leader. Writes wait for the election, which takes a second or two. Checks go on meanwhile."
	case !q.works():
		summary = fmt.Sprintf("%s, and the log needs %d. Unless %s is the one cut off, "+
			"writes fail and every node refuses checks. %s", q.describeShortfall(), q.majority(), r.SeenFrom, q.remedy())
	case slices.ContainsFunc(q, q.isBeyondBadLink): // The others count on it.
		return problems
	case q.serving() == q.majority() && q.demoted() != "":
		summary = fmt.Sprintf("Only %d voters of %d work: losing one more stops writes and checks until it is back.", q.serving(), len(q)+1)
	case q.serving() == q.majority() && q.serving() < len(q):
		summary = fmt.Sprintf("Only %d voters of %d work: losing one more, even to a clean restart, stops writes and checks.", q.serving(), len(q))
	default:
		return problems
	}
	return slices.Insert(problems, 0, summary)
}

// describeShortfall counts the voters that work. While too few answer to elect a leader, lacking one is no fault of theirs.
func (q quorum) describeShortfall() string {
	working := len(q.names(func(v *Voter) bool { return v.Works() || (v.leaderless && !q.answers()) }))
	if working == 1 {
		return fmt.Sprintf("1 voter of %d works", len(q))
	}
	return fmt.Sprintf("%d voters of %d work", working, len(q))
}

// diagnoseSchema names the bans that match nothing. WriteSchema refuses them, but an old or a restored schema may have some.
func diagnoseSchema(s *schema.Schema) []string {
	if s == nil {
		return nil
	}
	var arrows []string
	for _, d := range s.DeadArrows() {
		if d.Widening() {
			arrows = append(arrows, fmt.Sprintf("`%s->%s` in `%s#%s`", d.Arrow.Name, d.Arrow.Target, d.In.Type, d.In.Name))
		}
	}
	if len(arrows) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("The schema has an exclusion that excludes nobody, since no type on an arrow's left has the name on its right: %s. "+
		"Checks and lookups that depend on it are refused. Correct the name, or write `nil` in place of the arrow.", list(arrows))}
}

func diagnoseKeys(r *Report) (problems []string) {
	var byErrors groups
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			if n.KeyErrors != "" {
				byErrors.add(n.KeyErrors, n.Name)
			}
		}
	}
	for _, g := range byErrors {
		problems = append(problems, fmt.Sprintf("%s: Some keys may be refused, and a restart would fail, until this is mended: %s.", list(g.names), g.reason))
	}
	return problems
}

// groups gathers the names that share a reason, in the order that the reasons came.
type groups []group

type group struct {
	reason string
	names  []string
}

func (all *groups) add(reason, name string) {
	if i := slices.IndexFunc(*all, func(g group) bool { return g.reason == reason }); i >= 0 {
		(*all)[i].names = append((*all)[i].names, name)
	} else {
		*all = append(*all, group{reason, []string{name}})
	}
}

func list(names []string) string {
	if len(names) > namedNodes {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namedNodes], ", "), len(names)-namedNodes)
	}
	return strings.Join(names, ", ")
}

// condition returns a word or two on how the voter is.
func (v *Voter) condition(leader string) string {
	switch {
	case !v.Reachable:
		return "no answer"
	case v.Demoted:
		return "demoted"
	case v.leaderless:
		return "no leader"
	case !v.Works():
		return "not voting"
	case v.Learner:
		return "learner"
	case v.copying:
		return "copying"
	case v.Name == leader:
		return "leader"
	default:
		return "follower"
	}
}

// condition returns a word or two on how the node is.
func (n Node) condition() string {
	switch {
	case !n.Reachable:
		return "no answer"
	case !n.Fresh:
		return "refusing"
	case n.MissingSlots > 0:
		return "copying"
	case n.Warming:
		return "warming"
	default:
		return n.State
	}
}
