package nemesis

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"quillhouse.example/pemba/internal/cluster/controller"
	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/placement"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// patience is long enough that only a cluster that is stuck runs out of it, however busy the machine.
	patience     = 2 * time.Minute
	pollEvery    = 250 * time.Millisecond
	pollTimeout  = 10 * time.Second
	healthPeriod = 50 * time.Millisecond
)

// converge waits until every voter and node is whole again, and notes who leads.
func (n *Nemesis) converge(ctx context.Context) bool {
	return n.await(ctx, "converge", func(ctx context.Context) error {
		n.revive()
		if _, err := n.surveyVoters(ctx); err != nil {
			return err
		}
		return n.surveyNodes(ctx)
	})
}

// awaitSteadyLead outlasts the handover to a better voter, which may follow 3 s after an earlier fault.
func (n *Nemesis) awaitSteadyLead(ctx context.Context) {
	const steadyTime = 5 * time.Second
	leader, since := n.leader.Name, time.Now()
	n.await(ctx, "keep one leader", func(ctx context.Context) error {
		s, err := n.surveyVoters(ctx)
		if err != nil || s.Name != leader {
			leader, since = s.Name, time.Now()
		}
		if err == nil && time.Since(since) < steadyTime {
			err = fmt.Errorf("%s has only just taken the lead", leader)
		}
		return err
	})
}

func (n *Nemesis) awaitTrim(ctx context.Context) {
	n.await(ctx, "trim its log", func(ctx context.Context) error {
		s, err := n.surveyVoters(ctx)
		if err == nil && s.Trimmed == 0 {
			err = fmt.Errorf("%s holds all of it", s.Name)
		}
		return err
	})
}

func (n *Nemesis) await(ctx context.Context, what string, obstacle func(context.Context) error) bool {
	for began := time.Now(); n.err == nil; n.do(func() error { pause.For(ctx, pollEvery); return ctx.Err() }) {
		bounded, cancel := context.WithTimeout(ctx, pollTimeout)
		err := obstacle(bounded)
		cancel()
		if err == nil {
			return true
		}
		if time.Since(began) > patience {
			n.broken("the cluster did not %s in %s: %v", what, patience, err)
			break
		}
	}
	return false
}

// revive restarts the processes that ended unasked. That is a broken promise unless they are excused.
func (n *Nemesis) revive() {
	for _, p := range n.Cluster.Nodes {
		if _, reason := n.Cluster.Ended(p.Name); reason != "" {
			if !n.excused[p.Name] {
				n.broken("%s ended by itself, with %s", p.Name, reason)
			}
			n.start(p)
		}
	}
}

// surveyVoters returns the leader's status, if every voter serves and follows it.
func (n *Nemesis) surveyVoters(ctx context.Context) (leader voter.Status, err error) {
	var agreed string
	for i, v := range n.file.Voters {
		s, err := voter.FetchStatus(ctx, n.endpoint, v.Address)
		switch {
		case err != nil:
			return leader, fmt.Errorf("%s: %w", v.Name, err)
		case !s.Serving || s.Recovering || s.Leader == "":
			return leader, fmt.Errorf("%s does not serve: %s", v.Name, s.Problem)
		case i > 0 && s.Leader != agreed:
			return leader, fmt.Errorf("%s follows %s, and others follow %s", v.Name, s.Leader, agreed)
		}
		if agreed = s.Leader; agreed == v.Name {
			leader = s
		}
	}
	n.leader = n.where(func(p local.Process) bool { return p.Name == agreed })[0]
	return leader, nil
}

// surveyNodes reports the first node that is not active and fresh, lacks a slot, or does not call itself healthy.
func (n *Nemesis) surveyNodes(ctx context.Context) error {
	found, err := n.statusOfNodes(ctx, n.file.Nodes[0].Address)
	if err != nil {
		return err
	}
	for _, node := range n.Target.Nodes {
		if s := found[node.Name]; !s.Alive || !s.Fresh || s.Missing > 0 || s.Member.State != placement.Active {
			return fmt.Errorf("%s is %s, alive %t, fresh %t, and lacks %d slots", node.Name, s.Member.State, s.Alive, s.Fresh, s.Missing)
		}
		if !healthy(ctx, node) {
			return fmt.Errorf("%s does not call itself healthy", node.Name)
		}
	}
	return nil
}

// statusOfNodes returns what the node at a mesh address knows of every node, by name.
func (n *Nemesis) statusOfNodes(ctx context.Context, addr string) (map[string]controller.NodeStatus, error) {
	status, err := controller.FetchStatus(ctx, n.endpoint, addr)
	if err != nil {
		return nil, err
	}
	found := map[string]controller.NodeStatus{}
	for _, region := range status.Regions {
		for _, s := range region.Nodes {
			found[s.Member.Name] = s
		}
	}
	return found, nil
}

func healthy(ctx context.Context, node *target.Node) bool {
	reply, _ := health.NewHealthClient(node.Conn()).Check(ctx, &health.HealthCheckRequest{})
	return reply.GetStatus() == health.HealthCheckResponse_SERVING
}

// watchHealth polls the nodes of regions that have just been cut off, until the returned function judges them.
func (n *Nemesis) watchHealth(ctx context.Context, regions []string) (judge func()) {
	ctx, cancel := context.WithCancel(ctx)
	nodes, began := n.Target.In(regions...), time.Now()
	last := make([]time.Duration, len(nodes))
	var polling sync.WaitGroup
	for i, node := range nodes {
		polling.Go(func() {
			for pause.For(ctx, healthPeriod) {
				if asked := time.Since(began); healthy(ctx, node) {
					last[i] = asked
				}
			}
		})
	}
	return func() {
		cancel()
		polling.Wait()
		if n.episode.Healthy = slices.Max(last); n.episode.Healthy > history.MaxStaleness {
			n.broken("%s called itself healthy %s after it was cut off", nodes[slices.Index(last, n.episode.Healthy)].Name, n.episode.Healthy)
		}
	}
}
