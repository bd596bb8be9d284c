package status

import (
	"fmt"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/cluster/controller"
)

// A node's disk is slow if a sync takes worryingSync, and syncFactor times as long as on most nodes.
const worryingSync, syncFactor = 5 * time.Second, 4

// diagnoseComplaints names the processes that are up, but that nodes have turned away from, and the nodes with slow disks.
func diagnoseComplaints(r *Report) (problems []string) {
	var nodes []Node
	makers := map[controller.Complaint][]Node{}
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			if n.Reachable {
				nodes = append(nodes, n)
			}
			for _, c := range n.complaints {
				makers[c] = append(makers[c], n)
			}
		}
	}
	about := func(duty controller.Duty, addr string) []Node {
		return makers[controller.Complaint{Duty: duty, Addr: addr}]
	}
	for _, v := range r.voters() {
		if left := about(controller.AsVoter, v.Address); len(left) > 0 {
			problems = append(problems, fmt.Sprintf("Voter %s is too slow for %s, which another voter now feeds, so writes take a little longer there. "+
				"Look at its bandwidth, its links and its CPU. The nodes return once it keeps up.", v.Name, listNodes(left)))
		}
	}
	for _, n := range nodes {
		if children := about(controller.AsRelay, n.addr); len(children) > 0 {
			problems = append(problems, fmt.Sprintf("%s: Relaying the log late to %s, which a spare now feeds. Look at the relay's links and its CPU.", n.Name, listNodes(children)))
		}
		// A node that is slow itself finds many others slow, and is not believed.
		askers := slices.DeleteFunc(about(controller.AsOwner, n.addr), func(asker Node) bool { return len(asker.complaints) > max(len(n.complaints), 1) })
		if len(askers) > 0 {
			problems = append(problems, fmt.Sprintf("%s: Answering %s slowly, so other nodes are asked for its slots. Look at its links and its CPU. "+
				"Go clients leave a slow node by themselves: send any other client elsewhere.", n.Name, listNodes(askers)))
		}
	}
	return append(problems, diagnoseDisks(nodes)...)
}

func diagnoseDisks(nodes []Node) (problems []string) {
	var syncTimes []time.Duration
	for _, n := range nodes {
		syncTimes = append(syncTimes, n.syncTime)
	}
	slices.Sort(syncTimes)
	var alike []Node
	for _, n := range nodes {
		switch {
		case n.syncTime < worryingSync:
		case n.syncTime < syncFactor*syncTimes[(len(syncTimes)-1)/2]:
			alike = append(alike, n)
		default:
			problems = append(problems, fmt.Sprintf("%s: Its disk is slow or hung: a sync has taken %.0f s. Imports go on without it where they can, and it then has to fetch their rows. "+
				"Mend the disk, or stop the node and start it on another.", n.Name, n.syncTime.Seconds()))
		}
	}
	if len(alike) > 0 {
		problems = append(problems, fmt.Sprintf("%s: Syncs take over %v, and no disk is much faster, so stopping a node will not help. Import less at once, or use faster disks.", listNodes(alike), worryingSync))
	}
	return problems
}

func listNodes(nodes []Node) string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return list(names)
}

func gatherWarnings(r *Report) (sentences []string) {
	var byWarning groups
	for _, region := range r.Regions {
		for _, n := range region.Nodes {
			for _, warning := range n.warnings {
				byWarning.add(warning, n.Name)
			}
		}
	}
	for _, g := range byWarning {
		sentences = append(sentences, fmt.Sprintf("%s: %s.", list(g.names), g.reason))
	}
	return append(sentences, warnOfBackup(r)...)
}
