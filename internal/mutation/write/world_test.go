package write

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/must"
	"quillhouse.example/pemba/internal/lab/reference"
	"quillhouse.example/pemba/internal/log/voter/sequence"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/ident"
	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/schema"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
)

// world is a log with the voters' own conflict rules, and the graph that its records add up to.
type world struct {
	t       *testing.T
	history *reference.History

	// mu guards the fields below.
	mu        sync.Mutex
	machine   *sequence.Machine
	sequencer *sequence.Sequencer
	now       tuple.Time
	records   []change.Record
	head      *replica.Snapshot
}

func newWorld(t *testing.T, schemaText string, tuples ...string) *world {
	w := &world{t: t, history: reference.New(), now: 1, head: &replica.Snapshot{Plan: plan.Compile(nil)}, machine: sequence.NewMachine(sequence.State{})}
	w.sequencer = sequence.NewSequencer(w.machine)
	w.step(func() { w.sequencer.Genesis(ident.Cluster{}) })
	if _, err := w.node().writer.Schema(t.Context(), schemaText, IdempotencyKey{}); err != nil {
		t.Fatal(err)
	}
	w.write(tuples...)
	return w
}

// step commits one batch.
func (w *world) step(fill func()) *sequence.Batch {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sequencer.Begin(w.now, 0)
	fill()
	batch := must.Get(sequence.DecodeBatch(w.sequencer.Finish()))
	must.Get(w.machine.Apply(batch))
	for _, record := range must.Get(change.DecodeRecords(batch.Records)) {
		head := *w.head
		head.Revision, head.Time = record.Revision, record.Time
		if record.Kind == change.Schema {
			head.Schema, head.SchemaRevision = must.Get(schema.Compile(record.Text)), record.Revision
		}
		w.history.Apply(record.Revision, record.Updates)
		w.records, w.head = append(w.records, record), &head
	}
	return batch
}

func (w *world) latest() *replica.Snapshot {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.head
}

// request touches each relationship, or creates it after "+", or deletes it after "-".
func request(lines ...string) (req Request) {
	for _, line := range lines {
		u := tuple.Update{Tuple: tuple.MustParse(strings.TrimLeft(line, "+-")), Delete: line[0] == '-'}
		req.Updates = append(req.Updates, u)
		if line[0] == '+' {
			req.Creates = append(req.Creates, u.Key)
		}
	}
	return req
}

// write makes a change through some other node.
func (w *world) write(lines ...string) {
	w.t.Helper()
	if _, err := w.node().writer.Write(w.t.Context(), request(lines...)); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) matching(snap *replica.Snapshot, f tuple.Filter) []tuple.Tuple {
	return slices.DeleteFunc(w.history.Tuples(snap.Revision, snap.Time), func(t tuple.Tuple) bool { return !f.Matches(t.Key) })
}

// node is a writer on a node that hears nothing from the log after it is made, unless it asks.
type node struct {
	*world
	writer *Writer
	stale  *replica.Snapshot
	// meanwhile runs between each attempt's reads and its proposal.
	meanwhile func()
	// unreserved has the log hold nothing back for this node, as when it has no room for a reservation.
	unreserved bool
	// timeDoubt is what CheckTime returns.
	timeDoubt error
	// failure, if set, is what Commit returns once the log has the proposal.
	failure error
	// noRoom and overfull are what CheckRoom and LimitGrowth return. The next picks draws have a write measured.
	noRoom, overfull error
	picks            int
	// mustLook says that CheckRoom would have to look at the disk.
	mustLook bool
	// The counts are guarded by the world's mutex.
	reads, syncs, proposals int
}

func (w *world) node() *node {
	n := &node{world: w, stale: w.latest(), meanwhile: func() {}}
	n.writer = New(n, n)
	return n
}

func (n *node) count(counter *int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	*counter++
}

func (n *node) Head() *replica.Snapshot { return n.stale }

func (n *node) Pin(tuple.Revision) func() { return func() {} }

func (*node) IsLarge(string) bool { return false }

func (n *node) KnowsRoom() bool { return !n.mustLook }

func (n *node) CheckRoom(*change.Proposal) error { return n.noRoom }

func (n *node) WorthMeasuring(*replica.Snapshot, []tuple.Update) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.picks--
	return n.picks >= 0
}

func (n *node) LimitGrowth(context.Context, *replica.Snapshot, *change.Proposal) error {
	return n.overfull
}

func (n *node) Submit(p *change.Proposal, _ time.Time, waiter change.Waiter) error {
	waiter.Settle(n.Commit(n.t.Context(), *p))
	return nil
}

func (*node) IsBusy(string, []tuple.Update) bool { return false }

func (n *node) Sync(context.Context) (*replica.Snapshot, error) {
	n.count(&n.syncs)
	return n.latest(), nil
}

func (n *node) Probe(_ context.Context, snap *replica.Snapshot, keys []tuple.Key) (found []replica.Found, _ error) {
	n.count(&n.reads)
	for _, key := range keys {
		var state replica.Found
		for _, t := range n.matching(snap, key.Filter()) {
			state = replica.Found{Exists: true, Payload: t.Payload}
		}
		found = append(found, state)
	}
	return found, nil
}

func (n *node) Scan(_ context.Context, snap *replica.Snapshot, f tuple.Filter, after replica.Cursor, limit int) ([]tuple.Tuple, replica.Cursor, error) {
	n.count(&n.reads)
	tuples := slices.DeleteFunc(n.matching(snap, f), func(t tuple.Tuple) bool { return t.Key.String() <= string(after) })
	slices.SortFunc(tuples, func(a, b tuple.Tuple) int { return strings.Compare(a.Key.String(), b.Key.String()) })
	if len(tuples) <= limit {
		return tuples, "", nil
	}
	return tuples[:limit], replica.Cursor(tuples[limit-1].Key.String()), nil
}

func (n *node) EachImported(context.Context, tuple.Revision, []tuple.Filter, func([]tuple.Update) error) error {
	return errors.ErrUnsupported // This world has no imports.
}

func (n *node) CursorAfter(_ tuple.Filter, key tuple.Key) replica.Cursor {
	return replica.Cursor(key.String())
}

func (n *node) Commit(_ context.Context, p change.Proposal) (change.Receipt, error) {
	n.count(&n.proposals)
	n.meanwhile()
	rand.Read(p.ID[:])
	if n.unreserved {
		p.Ticket = 0
	}
	batch := n.step(func() { n.sequencer.Propose(sequence.Prepare(&p)) })
	if len(batch.Verdicts) > 0 {
		return batch.Verdicts[0].Receipt, batch.Verdicts[0].Err()
	}
	return batch.Receipt(len(batch.IDs) - 1), n.failure
}

func (n *node) Follow(_ context.Context, after tuple.Revision, apply func([]change.Record) error) error {
	n.mu.Lock()
	records := n.records[after:]
	n.mu.Unlock()
	return apply(records)
}

// Replay is Follow, since this log is never trimmed.
func (n *node) Replay(ctx context.Context, after, _ tuple.Revision, apply func([]change.Record) error) error {
	return n.Follow(ctx, after, apply)
}

func (n *node) CheckTime(tuple.Time) error { return n.timeDoubt }

func (*node) Fresh() bool { return true }
