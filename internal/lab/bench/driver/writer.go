package driver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
)

const (
	writeTimeout = 10 * time.Second
	maxWriting   = 50_000
	// nodesPerRegion is how many of a region's nodes one generator writes through.
	nodesPerRegion = 8
	// undoAfter is the least time for which an edit stands.
	undoAfter = 2 * time.Second
	// editEvery spaces the edits of one object, so that with their undoing it gets 10 writes a second at most.
	editEvery = 200 * time.Millisecond
	// The random streams of the writer, after any sender's.
	writerStream, enemyStream, auditStream, lookupStream = -1, -2, -3, -4
)

// writer sends the writes, to all regions.
type writer struct {
	*run
	nodes []*target.Node
	// slots holds a value for each write outstanding.
	slots chan struct{}
	// edited remembers when objects were last edited, forgetting on a collision.
	edited [1 << 16]struct {
		object workload.Object
		at     time.Duration
	}
}

// stream is one class of writes.
type stream struct {
	workload.Stream
	due  time.Duration
	draw uint64
	// standing holds the acknowledged edits that are yet to be undone, oldest first.
	standing chan history.Write
	oldest   *history.Write
}

func newWriter(r *run) *writer {
	w := &writer{run: r, slots: make(chan struct{}, maxWriting)}
	for _, region := range r.target.Regions() {
		nodes := r.target.In(region)
		for i := range min(len(nodes), nodesPerRegion) {
			w.nodes = append(w.nodes, nodes[(r.Part*nodesPerRegion+i)%len(nodes)])
		}
	}
	return w
}

// pick chooses a node at random, passing over those that are down.
func (w *writer) pick(random *rand.Rand) *target.Node {
	up := choose(random, w.nodes, func(n *target.Node) bool {
		state := n.Conn().GetState()
		if state == connectivity.Idle {
			n.Conn().Connect()
		}
		return state == connectivity.Ready && w.health[n].serves()
	})
	return cmp.Or(up, w.nodes[random.IntN(len(w.nodes))])
}

// send starts each write when it is due: on a lean connection if there is one, or else on a goroutine of its own.
func (w *writer) send(ctx context.Context, lines *writeLines) {
	random := w.random(writerStream)
	var streams []*stream
	for _, s := range w.traffic.Streams(w.WriteRate) {
		s.PerSecond /= float64(w.Generators)
		standing := make(chan history.Write, 1024+int(10*s.PerSecond))
		streams = append(streams, &stream{Stream: s, due: gap(random, s.PerSecond), draw: random.Uint64(), standing: standing})
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	for len(streams) > 0 {
		s := slices.MinFunc(streams, func(a, b *stream) int { return cmp.Compare(a.due, b.due) })
		a := attempt{due: s.due}
		if a.due >= w.length || !lines.await(ctx, a.due) {
			break
		}
		s.due += gap(random, s.PerSecond)
		a.edit, a.Write = w.next(s, random, a.due)
		a.node = w.pick(random)
		if !lines.start(a, s) {
			writing.Go(func() { s.stand(a.edit, w.write(ctx, a)) })
		}
	}
	lines.drain(ctx)
}

// stand keeps an edit to be undone later, if it was acknowledged and is of a kind that is undone.
func (s *stream) stand(edit workload.Edit, done *ack) {
	if done == nil || !s.Undone || edit.Undo {
		return
	}
	select {
	case s.standing <- history.Write{Edit: edit, Done: done.at}:
	default: // The edit stands for good.
	}
}

// next chooses a stream's next write: about as often as not, the undoing of an earlier one.
func (w *writer) next(s *stream, random *rand.Rand, now time.Duration) (edit workload.Edit, write workload.Write) {
	if s.oldest == nil && len(s.standing) > 0 {
		s.oldest = new(<-s.standing)
	}
	if s.oldest != nil && now-s.oldest.Done > undoAfter && random.Float64() < 0.6 {
		edit, s.oldest = s.oldest.Edit, nil
		edit.Undo = true
		return edit, w.traffic.Write(edit)
	}
	for range 100 {
		s.draw++
		edit = workload.Edit{Draw: s.draw, Action: s.Action}
		write = w.traffic.Write(edit)
		object := write.Updates[0].Resource
		last := &w.edited[uint64(object)*0x9e3779b97f4a7c15>>48]
		if !s.Ordinary || last.object != object || now-last.at >= editEvery*time.Duration(w.Generators) {
			last.object, last.at = object, now
			break
		}
	}
	return edit, write
}

// attempt is one write, from when it is due until it has ended.
type attempt struct {
	workload.Write
	edit      workload.Edit
	node      *target.Node
	due, sent time.Duration
	// before is the last write that was acknowledged before this one was sent.
	before *ack
}

func (w *writer) place(a *attempt) report.Call {
	return report.Call{Due: a.due, Region: w.regions[a.node], Series: report.Writes}
}

// write sends one write and records it. It returns nil if the write was not acknowledged.
func (w *writer) write(ctx context.Context, a attempt) *ack {
	if !w.begin(&a) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	snapshot, err := a.node.Write(ctx, w.traffic.World, a.Updates)
	return w.end(&a, snapshot, status.Code(err))
}

// begin reports whether the write may be sent. If too many are outstanding, it counts the write as failed.
func (w *writer) begin(a *attempt) bool {
	select {
	case w.slots <- struct{}{}:
	default:
		w.meter.Failed(w.place(a), a.node.Name, codes.DeadlineExceeded, 1)
		return false
	}
	a.before = w.acks.get(w.acks.last.Load())
	a.sent = w.now()
	return true
}

// end records what became of a write that was begun. It returns nil if the write was not acknowledged.
func (w *writer) end(a *attempt, snapshot history.Snapshot, code codes.Code) *ack {
	<-w.slots
	w.writesMu.Lock()
	defer w.writesMu.Unlock()
	entry := history.Write{Edit: a.edit, Sent: a.sent, Done: w.now()}
	if code != codes.OK {
		if w.doubtAfter == nil || a.before.Revision < w.doubtAfter.Revision {
			w.doubtAfter = &a.before.Snapshot
		}
		w.record.Writes = append(w.record.Writes, entry)
		w.meter.Failed(w.place(a), a.node.Name, code, 1)
		return nil
	}
	if w.record.Opaque {
		snapshot.Revision = tuple.Revision(len(w.record.Writes) + 1)
	}
	entry.Revision = snapshot.Revision
	w.record.Writes = append(w.record.Writes, entry)
	w.meter.Acknowledged(w.place(a), entry.Done)
	return w.acks.add(snapshot, entry.Done, a.Probe)
}
