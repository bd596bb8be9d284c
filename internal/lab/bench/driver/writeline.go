package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/authzed/authzed-go/proto/authzed/api/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillhouse.example/pemba/internal/lab/bench/lean"
	"quillhouse.example/pemba/internal/lab/bench/nap"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/platform/pause"
)

// writeLines sends writes through the lean client, which has no goroutine, context or timer for each.
// One goroutine calls its methods.
type writeLines struct {
	*writer
	lines map[*target.Node]*writeLine
	// life lasts until the lines are closed.
	life    context.Context
	cancel  context.CancelFunc
	dialing sync.WaitGroup
	timer   *nap.Timer
	// flushed is when the last flush began.
	flushed time.Duration
}

// writeLine is a place for one connection to one node.
type writeLine struct {
	node *target.Node
	// conn is nil while the node is being dialed.
	conn atomic.Pointer[lean.Conn[attempt]]
}

// dialWriteLines connects to those of the writer's nodes that are up, if the run has LeanWrites.
func (w *writer) dialWriteLines(ctx context.Context) *writeLines {
	all := &writeLines{writer: w, lines: map[*target.Node]*writeLine{}, timer: nap.NewTimer()}
	all.life, all.cancel = context.WithCancel(ctx)
	if !w.LeanWrites {
		return all
	}
	var tried sync.WaitGroup
	for _, n := range w.nodes {
		l := &writeLine{node: n}
		all.lines[n] = l
		tried.Go(func() {
			if !w.health[n].serves() || !all.dial(l) {
				all.redial(l)
			}
		})
	}
	tried.Wait()
	return all
}

// dial reports whether it gave the line a connection.
func (w *writeLines) dial(l *writeLine) bool {
	ctx, cancel := context.WithTimeout(w.life, dialTimeout)
	defer cancel()
	conn, err := lean.Dial(ctx, lean.Config[attempt]{
		Addr: l.node.Addr, Method: v1.PermissionsService_WriteRelationships_FullMethodName, Key: w.target.Key, Capacity: 4 * maxWriting,
		Idempotent: !w.Unkeyed, MaxSilence: w.maxSilence(), Now: w.now, Encode: w.encode, Done: w.done,
	})
	l.conn.Store(conn)
	return err == nil
}

// redial tries in the background, until it succeeds or the lines are closed.
func (w *writeLines) redial(l *writeLine) {
	w.dialing.Go(func() {
		for pause.For(w.life, redialPause) {
			if w.dial(l) {
				return
			}
		}
	})
}

// encode appends a write's request. It builds no message, unless the workload has caveats.
func (w *writeLines) encode(dst []byte, a *attempt) []byte {
	world := w.traffic.World
	if world.HasPayloads() {
		// Both fail only on a workload's own mistake, and the server then refuses the write.
		request, _ := target.WriteRequest(world, a.updates())
		dst, _ = proto.MarshalOptions{}.MarshalAppend(dst, request)
		return dst
	}
	for _, u := range a.updates() {
		operation := v1.RelationshipUpdate_OPERATION_TOUCH
		if u.Delete {
			operation = v1.RelationshipUpdate_OPERATION_DELETE
		}
		var update, relationship, subject int
		relation, subjectRelation := world.Relations(u.Tuple)
		dst, update = open(dst, 1)
		dst = protowire.AppendVarint(protowire.AppendTag(dst, 1, protowire.VarintType), uint64(operation))
		dst, relationship = open(dst, 2)
		dst = appendText(appendObject(dst, 1, world, u.Resource), 2, relation)
		dst, subject = open(dst, 3)
		if dst = appendObject(dst, 1, world, u.Subject); subjectRelation != "" {
			dst = appendText(dst, 2, subjectRelation)
		}
		dst = shut(shut(shut(dst, subject), relationship), update)
	}
	return dst
}

func (w *writeLines) done(a *attempt, reply []byte, code codes.Code) {
	w.end(a, find(find(reply, 1).bytes, 1).bytes, code)
}

// start queues a write for the next flush. It reports false if the write must go another way, as when its node has no connection.
func (w *writeLines) start(a attempt) bool {
	l := w.lines[a.node]
	if l == nil {
		return false
	}
	conn := l.conn.Load()
	if conn == nil || !conn.Usable() {
		return false
	}
	if w.begin(&a) {
		conn.Start(a, a.sent+writeTimeout)
	}
	return true
}

// await looks after the lines until the next write is due. It reports false if the context ends first.
func (w *writeLines) await(ctx context.Context, due time.Duration) bool {
	if len(w.lines) == 0 {
		return w.sleepUntil(ctx, due)
	}
	if w.now() > w.flushed+tendEvery { // A writer that is behind never waits.
		w.flush()
	}
	for w.now() < due && ctx.Err() == nil {
		w.flush()
		w.timer.Sleep(min(max(due, w.flushed+busyNap), w.flushed+tendEvery) - w.now())
	}
	return ctx.Err() == nil
}

// drain looks after the lines until every write has ended, or the context does.
func (w *writeLines) drain(ctx context.Context) {
	for !w.flush() && ctx.Err() == nil {
		w.timer.Sleep(tendEvery)
	}
}

// flush sends the queued writes, ends those overdue and replaces broken connections. It reports whether every write has ended.
func (w *writeLines) flush() (idle bool) {
	idle, w.flushed = true, w.now()
	for _, l := range w.lines {
		conn := l.conn.Load()
		if conn == nil {
			continue
		}
		conn.Flush()
		if !conn.Idle() {
			idle = false
		} else if !conn.Usable() {
			conn.Close()
			l.conn.Store(nil)
			w.redial(l)
		}
	}
	return idle
}

func (w *writeLines) close() {
	w.cancel()
	w.timer.Close()
	w.dialing.Wait()
	for _, l := range w.lines {
		if conn := l.conn.Load(); conn != nil {
			conn.Close()
		}
	}
}
