package nemesis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/local"
	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/protocol/wire"
)

var storageFaults = []fault{
	{"kill-merging", killMerging}, {"kill-staging", killStaging}, {"kill-layering", killLayering},
	{"kill-copying", killCopying}, {"kill-migrating", killMigrating}, {"kill-saving", killSaving},
	{"kill-archiving", killArchiving}, {"kill-joining", killJoining},
	{"rot-segments", inTurn(rotSegments, storefault.RotRecords, storefault.RotChecksums)},
	{"lose-segments", inTurn(loseSegments, storefault.Lose, storefault.Shorten)},
	{"swap-segments", swapSegments},
}

// inTurn plays a fault with each kind of damage.
func inTurn(play func(context.Context, *Nemesis, storefault.Damage), damages ...storefault.Damage) func(context.Context, *Nemesis) {
	return func(ctx context.Context, n *Nemesis) {
		for i, damage := range damages {
			if i == 0 || n.converge(ctx) {
				play(ctx, n, damage)
			}
		}
	}
}

func killMerging(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	n.killDuring(ctx, storefault.MergingBase, p, provocation{nth: 1, trigger: func() { n.Writer.Reshape(ctx, n.besides(p)) }})
}

// killArchiving kills a node whose merge has begun a file of the history.
func killArchiving(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	n.killDuring(ctx, storefault.MergingBase, p, provocation{files: storefault.History, nth: 1, trigger: func() { n.Writer.Reshape(ctx, n.besides(p)) }})
}

// killJoining has a node merge until it joins the history.
func killJoining(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	n.killInTrap(ctx, storefault.Joining, p, func() { n.Writer.Reshape(ctx, n.besides(p)) })
}

func killStaging(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	n.killDuring(ctx, storefault.Staging, p, provocation{nth: 1, trigger: func() { n.Writer.Import(ctx, n.besides(p)) }})
}

// killLayering imports until the node merges the layers. A busy node does so after two imports, and an idle one after six.
func killLayering(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	var checking sync.WaitGroup
	busy, stop := context.WithCancel(ctx)
	checking.Go(func() { n.Writer.KeepBusy(busy, n.apiOf(p)) })
	n.killInTrap(ctx, storefault.MergingLayers, p, func() { n.Writer.Import(ctx, n.besides(p)) })
	stop()
	checking.Wait()
}

func killCopying(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	n.killDuring(ctx, storefault.Receiving, p, provocation{nth: 3, prepare: func() { empty(ctx, n, p) }, trigger: func() { n.awaitSegments(ctx, p) }})
}

// killSaving kills a node a few times as its delta's files change, which is just before it syncs them and names their revision.
func killSaving(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	for i := 0; i < 3 && n.converge(ctx); i++ {
		n.await(ctx, "have "+p.Name+" save its delta", func(context.Context) error {
			watching, stop := context.WithTimeout(ctx, patience)
			defer stop()
			if !storefault.AwaitDelta(watching, p.Data) {
				return errors.New("its files do not change")
			}
			return nil
		})
		n.end(syscall.SIGKILL, p)
		n.start(p)
	}
}

// killMigrating gives a node the store that the last release would have left.
func killMigrating(ctx context.Context, n *Nemesis) {
	p := n.aSoundNode(ctx)
	downgrade := func() {
		n.end(syscall.SIGTERM, p)
		n.do(func() error { return storefault.Downgrade(ctx, vfs.Default, p.Data) })
		n.start(p)
	}
	// The node is watched for the whole migration, which on a busy machine takes seconds to reach a late segment.
	migrate := func() {
		n.await(ctx, "migrate "+p.Name, func(ctx context.Context) error {
			if ended, _ := n.Cluster.Ended(p.Name); ended || healthy(ctx, n.apiOf(p)) {
				return nil
			}
			return errors.New("it does not serve")
		})
	}
	n.killDuring(ctx, storefault.Migrating, p, provocation{nth: 2 + n.random.IntN(20), prepare: downgrade, trigger: migrate})
}

// awaitSegments waits until a node that has just started with none has begun one.
func (n *Nemesis) awaitSegments(ctx context.Context, p local.Process) {
	n.await(ctx, "give "+p.Name+" a segment", func(context.Context) error {
		paths, err := storefault.Segments(vfs.Default, p.Data)
		if err == nil && len(paths) == 0 {
			return errors.New("it has none")
		}
		return err
	})
}

// rotSegments damages the files of a running node, which must stop once it has read them.
func rotSegments(ctx context.Context, n *Nemesis, damage storefault.Damage) {
	p, random := n.aNodeWithSegments(ctx), n.fork()
	n.strike(p)
	n.do(func() error { return damage.Strike(vfs.Default, p.Data, random) })
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	n.await(ctx, "stop "+p.Name+" for its damaged segments", func(context.Context) error {
		if ended, _ := n.Cluster.Ended(p.Name); ended {
			return nil
		}
		return errors.Join(errors.New("it runs on"), n.readImports(waiting, p))
	})
	n.Cluster.End(p.Name, syscall.SIGKILL)
	n.restartDamaged(ctx, p)
}

func loseSegments(ctx context.Context, n *Nemesis, damage storefault.Damage) {
	p, random := n.aNodeWithSegments(ctx), n.fork()
	n.end(syscall.SIGTERM, p)
	n.do(func() error { return damage.Strike(vfs.Default, p.Data, random) })
	n.restartDamaged(ctx, p)
}

// swapSegments gives a node a sound segment of another region's in the place of each of its own.
func swapSegments(ctx context.Context, n *Nemesis) {
	p, random := n.aNodeWithSegments(ctx), n.fork()
	nodes := n.all(local.RoleNode)
	giver := nodes[slices.IndexFunc(nodes, func(other local.Process) bool { return other.Region != p.Region })]
	n.end(syscall.SIGTERM, p, giver)
	n.do(func() error {
		swap, err := storefault.SwapFor(vfs.Default, giver.Data)
		if err != nil {
			return err
		}
		return swap.Strike(vfs.Default, p.Data, random)
	})
	n.start(giver)
	n.restartDamaged(ctx, p)
}

// restartDamaged requires a node to give up its store.
func (n *Nemesis) restartDamaged(ctx context.Context, p local.Process) {
	n.start(p)
	n.await(ctx, "set the store of "+p.Name+" aside", func(context.Context) error {
		if !storefault.WasSetAside(vfs.Default, p.Data) {
			return errors.New("it goes on with damaged segments")
		}
		return storefault.RemoveSetAside(vfs.Default, p.Data)
	})
}

// requireSoundStores reports the nodes that took their stores for corrupt, although nothing damaged those.
func (n *Nemesis) requireSoundStores() {
	for _, p := range n.all(local.RoleNode) {
		if !n.excused[p.Name] && storefault.WasSetAside(vfs.Default, p.Data) {
			n.broken("%s gave up a store that nothing had damaged", p.Name)
			n.do(func() error { return storefault.RemoveSetAside(vfs.Default, p.Data) })
		}
	}
}

// aSoundNode returns a node, and first refills it if an earlier fault may have left damage on its disk.
func (n *Nemesis) aSoundNode(ctx context.Context) local.Process {
	p := n.aNode()
	if n.excused[p.Name] {
		empty(ctx, n, p)
		n.converge(ctx)
	}
	return p
}

// aNodeWithSegments returns a sound node whose disk has applied an import.
func (n *Nemesis) aNodeWithSegments(ctx context.Context) local.Process {
	p := n.aSoundNode(ctx)
	n.Writer.Import(ctx, n.apiOf(p))
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	n.await(ctx, "export through "+p.Name, func(context.Context) error { return n.readImports(waiting, p) })
	return p
}

// readImports has a node read what the Writer has imported, which is in every slot. That grows with each try at a
// fault, so the time of a poll bounds each pollRows of it, and not the whole reading.
func (n *Nemesis) readImports(ctx context.Context, p local.Process) error {
	const pollRows = 100_000
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(pollTimeout, cancel)
	defer stall.Stop()
	stream, err := v1.NewPermissionsServiceClient(n.apiOf(p).Conn()).ExportBulkRelationships(ctx, &v1.ExportBulkRelationshipsRequest{
		Consistency: wire.Latest(), OptionalRelationshipFilter: &v1.RelationshipFilter{ResourceType: "parcel"},
	})
	for rows := 0; err == nil; {
		var page *v1.ExportBulkRelationshipsResponse
		page, err = stream.Recv()
		if rows += len(page.GetRelationships()); rows >= pollRows {
			rows -= pollRows
			stall.Reset(pollTimeout)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (n *Nemesis) apiOf(p local.Process) *target.Node {
	return n.Target.Nodes[slices.IndexFunc(n.Target.Nodes, func(node *target.Node) bool { return node.Name == p.Name })]
}

// besides returns a node of another region.
func (n *Nemesis) besides(p local.Process) *target.Node {
	return n.Target.Nodes[slices.IndexFunc(n.Target.Nodes, func(node *target.Node) bool { return node.Region != p.Region })]
}

// provocation gives a node work. Prepare may be nil. Trigger runs while the node is watched.
type provocation struct {
	prepare, trigger func()
	// nth is the file, counting from the trigger, at whose beginning the node is to end. Nil files means segments.
	files storefault.Files
	nth   int
}

// killDuring provokes a node and ends it as it begins a file, again and again until it is caught at the work.
func (n *Nemesis) killDuring(ctx context.Context, work storefault.Work, p local.Process, how provocation) {
	if how.files == nil {
		how.files = storefault.Segments
	}
	n.untilCaught(ctx, work, p, func() string {
		if how.prepare != nil {
			how.prepare()
		}
		awaitFiles := how.files.Watch(p.Data)
		begins := func(watching context.Context) bool { return awaitFiles(watching, how.nth) }
		return n.quitWhen(ctx, p, begins, how.trigger, time.Time{})
	})
}

// killInTrap is killDuring for work that takes several triggers, and whose files look like those of other work.
// The node is watched throughout, so no chance is lost.
func (n *Nemesis) killInTrap(ctx context.Context, work storefault.Work, p local.Process, trigger func()) {
	trap, deadline := n.Cluster.Trap(p.Name), time.Now().Add(patience)
	n.untilCaught(ctx, work, p, func() string {
		n.do(func() error { return trap.Set(work) })
		defer n.do(trap.Clear)
		return n.quitWhen(ctx, p, trap.Await, trigger, deadline)
	})
}

// untilCaught repeats a try until its stacks show the work. It restarts the node after each that ended it.
func (n *Nemesis) untilCaught(ctx context.Context, work storefault.Work, p local.Process, try func() (stacks string)) {
	n.strike(p)
	for began := time.Now(); n.err == nil; {
		stacks := try()
		if ended, unasked := n.Cluster.Ended(p.Name); ended && unasked == "" {
			n.start(p)
		}
		if work.In(stacks) || !n.converge(ctx) {
			return
		}
		if time.Since(began) > patience {
			n.do(func() error { return fmt.Errorf("%s was never caught in %s", p.Name, work) })
		}
	}
}

// quitWhen ends a node if a moment comes, and returns its stacks. Meanwhile it runs a trigger once, and then again until a time.
func (n *Nemesis) quitWhen(ctx context.Context, p local.Process, comes func(context.Context) bool, trigger func(), repeatUntil time.Time) (stacks string) {
	var quitErr error
	var watcher sync.WaitGroup
	watching, stop := context.WithCancel(ctx)
	watcher.Go(func() {
		if comes(watching) {
			stop()
			stacks, quitErr = n.Cluster.Quit(p.Name)
		}
	})
	trigger()
	for pause.For(watching, workBeginsWithin) && time.Now().Before(repeatUntil) {
		trigger()
	}
	stop()
	watcher.Wait()
	n.do(func() error { return cmp.Or(quitErr, ctx.Err()) })
	return stacks
}

// workBeginsWithin is how long a node is watched after its trigger.
const workBeginsWithin = time.Second
