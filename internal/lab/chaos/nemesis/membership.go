package nemesis

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/log/voter"
)

// reseat takes a voter out of the log, and adds it again with an empty disk.
func reseat(ctx context.Context, n *Nemesis, p local.Process) {
	admin, member := voter.Admin{Endpoint: n.endpoint}, voter.Member{Name: p.Name, Region: p.Region}
	for _, v := range n.file.Voters {
		if v.Name == p.Name {
			member.Addr = v.Address
		} else {
			admin.Addrs = append(admin.Addrs, v.Address)
		}
	}
	n.strike(p)
	n.order(ctx, "remove "+p.Name, func(ctx context.Context) error { return admin.ChangeMembers(ctx, voter.MemberChange{Remove: p.Name}) })
	empty(ctx, n, p)
	n.await(ctx, "add "+p.Name, func(ctx context.Context) error { return admin.ChangeMembers(ctx, voter.MemberChange{Add: &member}) })
}

// rejoin has a node leave, if its region has another, and join again with an empty disk.
func rejoin(ctx context.Context, n *Nemesis, p local.Process) {
	if len(n.Target.In(p.Region)) > 1 {
		seed := n.file.Nodes[slices.IndexFunc(n.Target.Nodes, func(other *target.Node) bool { return other.Region != p.Region })].Address
		n.strike(p)
		n.excused[p.Name] = true
		n.order(ctx, "let "+p.Name+" leave", func(ctx context.Context) error {
			return controller.Leave(ctx, n.endpoint, seed, controller.Departure{Nodes: []string{p.Name}})
		})
		n.await(ctx, "move the slots of "+p.Name, func(ctx context.Context) error {
			found, err := n.statusOfNodes(ctx, seed)
			if s, listed := found[p.Name]; listed {
				return fmt.Errorf("it is %s", s.Member.State)
			}
			return err
		})
	}
	n.end(syscall.SIGTERM, p)
	n.emptyDisk(p)
	n.start(p)
}

// order gives an operator's command to a sound cluster, which must carry it out.
func (n *Nemesis) order(ctx context.Context, what string, command func(context.Context) error) {
	n.do(func() error {
		bounded, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err := command(bounded); err != nil && ctx.Err() == nil {
			n.broken("the cluster did not %s: %v", what, err)
		}
		return ctx.Err()
	})
}
