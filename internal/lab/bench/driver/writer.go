package driver

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/report"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/protocol/wire"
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
	// mu guards the run's doubtAfter, and additions to its acks.
	mu sync.Mutex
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
	standing chan standingEdit
	// oldest has left standing, unless it is zero.
	oldest standingEdit
}

type standingEdit struct {
	workload.Edit
	since time.Duration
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
		standing := make(chan standingEdit, 1024+int(10*s.PerSecond))
		streams = append(streams, &stream{Stream: s, due: gap(random, s.PerSecond), draw: random.Uint64(), standing: standing})
	}
	var writing sync.WaitGroup
	defer writing.Wait()
	for len(streams) > 0 {
		s := slices.MinFunc(streams, func(a, b *stream) int { return cmp.Compare(a.due, b.due) })
		if s.due >= w.length || !lines.await(ctx, s.due) {
			break
		}
		a := w.next(s, random)
		a.stream, a.due, a.node = s, s.due, w.pick(random)
		s.due += gap(random, s.PerSecond)
		if !lines.start(a) {
			alone := a // Only this copy is allocated.
			writing.Go(func() { w.write(ctx, alone) })
		}
	}
	lines.drain(ctx)
}

// stand keeps an acknowledged edit to be undone later, if it is of a kind that is undone.
func (s *stream) stand(edit workload.Edit, now time.Duration) {
	if s == nil || !s.Undone || edit.Undo {
		return
	}
	select {
	case s.standing <- standingEdit{edit, now}:
	default: // The edit stands for good.
	}
}

// next chooses a stream's next write: about as often as not, the undoing of an earlier one.
func (w *writer) next(s *stream, random *rand.Rand) (a attempt) {
	if s.oldest.since == 0 && len(s.standing) > 0 {
		s.oldest = <-s.standing
	}
	if edit := s.oldest; edit.since != 0 && s.due-edit.since > undoAfter && random.Float64() < 0.6 {
		edit.Undo, s.oldest = true, standingEdit{}
		return w.prepare(edit.Edit)
	}
	for range 100 {
		s.draw++
		a = w.prepare(workload.Edit{Draw: s.draw, Action: s.Action})
		object := a.room[0].Resource
		last := &w.edited[uint64(object)*0x9e3779b97f4a7c15>>48]
		if !s.Ordinary || last.object != object || s.due-last.at >= editEvery*time.Duration(w.Generators) {
			last.object, last.at = object, s.due
			break
		}
	}
	return a
}

// attempt is one write, from when it is due until it has ended.
type attempt struct {
	edit workload.Edit
	// The edit's updates are the first count in room.
	room  [workload.MaxUpdates]workload.Update
	count int
	probe workload.Query
	// stream is nil for a write of a new-enemy sequence.
	stream    *stream
	node      *target.Node
	due, sent time.Duration
	// before is the last write that was acknowledged before this one was sent.
	before history.Snapshot
}

// prepare returns an attempt that knows what its edit does.
func (w *writer) prepare(edit workload.Edit) (a attempt) {
	var room [workload.MaxUpdates]workload.Update
	write := w.traffic.WriteIn(room[:], edit)
	a.edit, a.count, a.probe = edit, copy(a.room[:], write.Updates), write.Probe
	return a
}

func (a *attempt) updates() []workload.Update { return a.room[:a.count] }

func (w *writer) place(a *attempt) report.Call {
	return report.Call{Due: a.due, Region: w.regions[a.node], Series: report.Writes}
}

// write sends one write through grpc-go, and records it.
func (w *writer) write(ctx context.Context, a attempt) (_ ack, acknowledged bool) {
	if !w.begin(&a) {
		return ack{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if !w.Unkeyed {
		ctx = metadata.AppendToOutgoingContext(ctx, wire.IdempotencyKey, cryptorand.Text())
	}
	snapshot, err := a.node.Write(ctx, w.traffic.World, a.updates())
	return w.end(&a, []byte(snapshot.Token), status.Code(err)), err == nil
}

// begin reports whether the write may be sent. If too many are outstanding, it counts the write as failed.
func (w *writer) begin(a *attempt) bool {
	select {
	case w.slots <- struct{}{}:
	default:
		w.meter.Failed(w.place(a), a.node.Name, codes.DeadlineExceeded, 1)
		return false
	}
	a.before = w.acks.get(w.acks.last.Load()).Snapshot
	a.sent = w.now()
	return true
}

// end records what became of a write that was begun. It returns the zero ack unless the code is OK.
func (w *writer) end(a *attempt, token []byte, code codes.Code) (done ack) {
	<-w.slots
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.now()
	if code == codes.OK {
		revision := target.RevisionOf(token)
		if w.record.Opaque {
			revision = tuple.Revision(w.acks.last.Load() + 1)
		}
		done = w.acks.add(token, revision, now, a.probe)
		w.meter.Acknowledged(w.place(a), now)
		a.stream.stand(a.edit, now)
	} else {
		if w.doubtAfter.Token == "" || a.before.Revision < w.doubtAfter.Revision {
			w.doubtAfter = a.before
		}
		w.meter.Failed(w.place(a), a.node.Name, code, 1)
	}
	if w.Sample > 0 {
		w.journal.addWrite(history.Write{Edit: a.edit, Sent: a.sent, Done: now, Revision: done.Revision}, done.Snapshot)
	}
	return done
}
