package nemesis

import (
	"slices"

	"quillhouse.example/pemba/internal/lab/local"
)

// group is some of the cluster's processes.
type group = []local.Process

func (n *Nemesis) where(keep func(local.Process) bool) group {
	return slices.DeleteFunc(slices.Clone(n.Cluster.Nodes), func(p local.Process) bool { return !keep(p) })
}

func (n *Nemesis) all(role string) group {
	return n.where(func(p local.Process) bool { return p.Role == role })
}

func (n *Nemesis) in(regions ...string) group {
	return n.where(func(p local.Process) bool { return slices.Contains(regions, p.Region) })
}

func (n *Nemesis) others(g group) group {
	return n.where(func(p local.Process) bool { return !slices.Contains(names(g), p.Name) })
}

func names(g group) (all []string) {
	for _, p := range g {
		all = append(all, p.Name)
	}
	return all
}

func (n *Nemesis) oneOf(g group) local.Process { return g[n.random.IntN(len(g))] }

func (n *Nemesis) aNode() local.Process     { return n.oneOf(n.all(local.RoleNode)) }
func (n *Nemesis) theLeader() local.Process { return n.leader }

func (n *Nemesis) aFollower() local.Process {
	return n.oneOf(n.where(func(p local.Process) bool { return p.Role == local.RoleLog && p.Name != n.leader.Name }))
}

// regions returns the leader's region, and then the others in a random order.
func (n *Nemesis) regions() []string {
	rest := slices.DeleteFunc(n.Target.Regions(), func(region string) bool { return region == n.leader.Region })
	n.random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return append([]string{n.leader.Region}, rest...)
}

// minority is how many regions may be lost at once.
func (n *Nemesis) minority() int { return (len(n.file.Voters) - 1) / 2 }
