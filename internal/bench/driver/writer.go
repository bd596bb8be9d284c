package driver

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/bench/history"
	"quillhouse.example/pemba/internal/bench/report"
	"quillhouse.example/pemba/internal/bench/target"
	"quillhouse.example/pemba/internal/bench/workload"
	"quillhouse.example/pemba/internal/tuple"
)

const (
	writeTimeout = 10 * time.Second
	maxWriting   = 50_000
	// nodesPerRegion is how many of a region's nodes one generator writes through.
	nodesPerRegion = 8
	// undoAfter is the least time for which an edit stands.
	undoAfter = 2 * time.Second
	// editEvery spaces the edits of one object, so that with their undoing it gets 10 writes a second at most.
	editEvery        = 200 * time.Millisecond
	enemiesPerSecond = 5
	// The random streams of the writer, after any sender's.
	writerStream, enemyStream, auditStream = -1, -2, -3
)

// writer sends the writes, each on its own goroutine, to all regions.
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
func (w *writer) pick(random *rand.Rand) (n *target.Node) {
	for range 16 {
		if n = w.nodes[random.IntN(len(w.nodes))]; n.Conn().GetState() == connectivity.Ready {
			break
		}
		n.Conn().Connect()
	}
	return n
}

func (w *writer) send(ctx context.Context) {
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
		s := streams[0]
		for _, other := range streams {
			if other.due < s.due {
				s = other
			}
		}
		due := s.due
		if due >= w.length || !w.sleepUntil(ctx, due) {
			return
		}
		s.due += gap(random, s.PerSecond)
		edit, write := w.next(s, random, due)
		node := w.pick(random)
		writing.Go(func() {
			if done := w.write(ctx, node, due, edit, write); done != nil && s.Undone && !edit.Undo {
				select {
				case s.standing <- history.Write{Edit: edit, Done: done.at}:
				default: // The edit stands for good.
				}
			}
		})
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

// write sends one write and records it. It returns nil if the write was not acknowledged.
func (w *writer) write(ctx context.Context, node *target.Node, due time.Duration, edit workload.Edit, write workload.Write) *ack {
	place := report.Call{Due: due, Region: w.regions[node], Series: report.Writes}
	select {
	case w.slots <- struct{}{}:
		defer func() { <-w.slots }()
	default:
		w.meter.Failed(place, node.Name, codes.DeadlineExceeded, 1)
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	entry := history.Write{Edit: edit, Sent: w.now()}
	snapshot, err := node.Write(ctx, w.traffic.World, write.Updates)

	w.mu.Lock()
	defer w.mu.Unlock()
	entry.Done = w.now()
	if err != nil {
		w.record.Writes = append(w.record.Writes, entry)
		w.meter.Failed(place, node.Name, status.Code(err), 1)
		return nil
	}
	if w.record.Opaque {
		snapshot.Revision = tuple.Revision(len(w.record.Writes) + 1)
	}
	entry.Revision = snapshot.Revision
	w.record.Writes = append(w.record.Writes, entry)
	w.meter.Answered(place, entry.Done, 1, 0)
	done := &ack{Snapshot: snapshot, at: entry.Done, probe: write.Probe}
	w.acks.add(done)
	return done
}

// enemies runs the new-enemy sequences. Each ends with a check through every node at once, so that
// any lagging one is among them.
func (w *writer) enemies(ctx context.Context) {
	random := w.random(enemyStream)
	perSecond := enemiesPerSecond / float64(w.Generators)
	var running sync.WaitGroup
	defer running.Wait()
	for due, draw := gap(random, perSecond), random.Uint64(); due < w.length && w.sleepUntil(ctx, due); due += gap(random, perSecond) {
		draw++
		edits, node := w.traffic.Enemy(draw), w.pick(random)
		running.Go(func() {
			var last *ack
			for _, edit := range edits {
				if last = w.write(ctx, node, w.now(), edit, w.traffic.Write(edit)); last == nil {
					return
				}
			}
			c := call{due: w.now(), class: history.Enemy, token: last}
			for _, n := range w.enemyNodes() {
				running.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, w.Timeout)
					defer cancel()
					e := w.endpoint(n)
					e.check(ctx, n.Conn(), &c)
				})
			}
		})
	}
}

// enemyNodes is every node when one generator is near them all. Of several, each takes its own regions.
func (r *run) enemyNodes() []*target.Node {
	if r.Generators == 1 {
		return r.target.Nodes
	}
	return r.checked
}
