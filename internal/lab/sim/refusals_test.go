package sim

import (
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

const (
	// recoveryTime is how long a process still counts as disturbed once its fault has ended.
	recoveryTime = 10 * time.Second
	// electionTime is how long writes may pause when a fault begins or ends.
	electionTime = 3500 * time.Millisecond
)

// disturbance is a time for which some processes were down, cut off or slow. Until is zero if it never ended.
type disturbance struct {
	of          processes
	from, until time.Time
}

// disturb notes a fault of some processes, and returns what notes its end.
func (w *world) disturb(these ...*testcluster.Process) (end func()) {
	d := &disturbance{of: slices.Clone(these), from: time.Now()}
	w.disturbances = append(w.disturbances, d)
	return func() { d.until = time.Now() }
}

func (w *world) noteCrash(p *testcluster.Process) {
	if w.down[p] == nil {
		w.down[p] = w.disturb(p)
	}
}

func (w *world) noteStart(p *testcluster.Process) {
	if end := w.down[p]; end != nil {
		end()
		delete(w.down, p)
	}
	w.noteBoot(p)
}

// disturbedDuring returns the regions whose voter, and those where some node, may not have worked during a call.
func (w *world) disturbedDuring(c *call) (voters, nodes map[string]bool) {
	voters, nodes = map[string]bool{}, map[string]bool{}
	for _, d := range w.disturbances {
		if d.from.After(c.done) || !d.until.IsZero() && c.sent.Sub(d.until) > recoveryTime {
			continue
		}
		for _, p := range d.of {
			if slices.Contains(w.Nodes, p) {
				nodes[p.Region] = true
			} else {
				voters[p.Region] = true
			}
		}
	}
	return voters, nodes
}

func (w *world) hadMajority(c *call) bool {
	voters, _ := w.disturbedDuring(c)
	return 2*len(voters) < len(w.Voters)
}

// wasSpared reports whether the table of what failures cost has a call's node go on answering.
func (w *world) wasSpared(c *call) bool {
	i := slices.IndexFunc(w.clients, func(client *testcluster.Client) bool { return client.Conn.Target() == c.node })
	_, nodes := w.disturbedDuring(c)
	return i >= 0 && !nodes[w.Nodes[i].Region] && w.hadMajority(c)
}

func (w *world) mayHaveMetElection(c *call) bool {
	near := func(t time.Time) bool { return t.Before(c.done) && c.sent.Sub(t) < electionTime }
	return slices.ContainsFunc(w.disturbances, func(d *disturbance) bool { return near(d.from) || near(d.until) })
}

// verifyRefusals requires that a node which was spared answered each plain check, and each other call that gave it time and met no election.
func (w *world) verifyRefusals() {
	judged := 0
	judge := func(kind string, c *call, needsLog bool) {
		if c.sent.Sub(w.began) < recoveryTime || !w.wasSpared(c) || needsLog && w.mayHaveMetElection(c) {
			return
		}
		judged++
		gaveUpEarly := needsLog && status.Code(c.err) == codes.DeadlineExceeded && c.done.Sub(c.sent) < callTimeout
		if refusal(c.err) && !gaveUpEarly {
			w.Fatalf("%s was spared, but refused %s from %s to %s: %v", c.node, kind, w.clock(c.sent), w.clock(c.done), c.err)
		}
	}
	for _, op := range w.record.checks {
		judge("a check", &op.call, op.consistency != nil)
	}
	for _, op := range w.record.listings {
		judge("a listing", &op.call, true)
	}
	for _, op := range w.record.readings {
		judge(op.what, &op.call, true)
	}
	for _, op := range w.record.audits {
		judge("a listing of the trail", &op.call, true)
	}
	for _, op := range w.record.undos {
		judge("an undo", &op.call, true)
	}
	for _, op := range w.record.writes {
		// A keyed request's tries are judged each by itself, and an import may need a node that is not spared.
		if !op.keyed && !op.isImport() {
			judge("a write", &op.call, true)
		}
	}
	for _, r := range w.record.repeated {
		for _, this := range r.tries {
			if this.timeout >= callTimeout {
				judge("a keyed write", &this.call, true)
			}
		}
	}
	w.note("%d calls had to be answered", judged)
}
