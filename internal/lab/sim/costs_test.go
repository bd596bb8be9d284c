package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillhouse.example/pemba/internal/lab/storefault"
	"quillhouse.example/pemba/internal/lab/testcluster"
	"quillhouse.example/pemba/internal/log/feed"
	"quillhouse.example/pemba/internal/log/voter"
	"quillhouse.example/pemba/internal/model/change"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

// TestCostSeeds runs each seed with faults that slow or stop the log. Most of them also require what the table of
// what failures cost says: the regions that are spared refuse no plain check, and their writes only pause.
func TestCostSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		run(t, fmt.Sprint(seed), &world{seed: seed, voterFaults: costFaults})
	}
}

var costFaults = []fault{
	{"the leader's disk hangs", (*world).hangLeadersDisk, false},
	{"an outage of the voters", (*world).crashVoters, false},

	{"most disks hang", (*world).hangMostDisks, false},
	{"the leader's region hears nothing", (*world).deafenLeadersRegion, false},

	{"a flood of writes", (*world).floodWrites, false},
	{"a disk hangs in an election", (*world).hangDiskInElection, false},

	{"an election needs a slow disk", (*world).electWithSlowDisk, false},
	{"two regions cut off", (*world).cutTwoRegions, false},
}

// calm waits until nothing is left of earlier faults, and the lead has gone where it belongs.
func (w *world) calm() {
	w.settle()
	time.Sleep(2 * maxStaleness)
}

// expectService requires, of the nodes that a fault spares, that each takes a write within a limit and refuses no plain
// check in the time that a proof could lapse.
func (w *world) expectService(spared processes, limit time.Duration) {
	w.expectServiceBy(spared, func(client *testcluster.Client) { w.expectWrite(client, limit) })
}

func (w *world) expectServiceBy(spared processes, expectWrite func(*testcluster.Client)) {
	began := time.Now()
	var writers sync.WaitGroup
	targets := map[string]bool{}
	for _, p := range spared {
		client := w.clients[slices.Index(w.Nodes, p)]
		targets[client.Conn.Target()] = true
		writers.Go(func() { expectWrite(client) })
	}
	writers.Wait()
	time.Sleep(time.Until(began.Add(maxStaleness + 2*time.Second)))
	w.record.mu.Lock()
	defer w.record.mu.Unlock()
	for _, op := range w.record.checks {
		if op.consistency == nil && op.err != nil && op.sent.After(began) && targets[op.node] {
			w.Errorf("%s was spared, but refused a check at %s: %v", op.node, w.clock(op.sent), op.err)
			return
		}
	}
}

// expectWrite deletes what never exists, which the record of the clients need not explain.
func (w *world) expectWrite(client *testcluster.Client, limit time.Duration) {
	ctx, cancel := context.WithTimeout(w.Context(), limit)
	defer cancel()
	if _, err := client.Write(ctx, testcluster.Delete("receipt:never#owner@user:0")); err != nil {
		w.Errorf("%s took no write within %v: %v", client.Conn.Target(), limit, err)
	}
}

// expectWriteInFlood is expectWrite for a log in which each attempt queues for about a second, and so do the clients' schemas.
// The limit begins again only when the node has been told that this very write was rejected, and the log shows a schema
// that came after the attempt's snapshot and before the rejection. No schema counts twice, and only so many count at all.
func (w *world) expectWriteInFlood(client *testcluster.Client, limit time.Duration) {
	const tripTime = time.Second // A node gives up on a write that is still at its door so long before the deadline.
	const maxRejections = 3
	updates, attempts := testcluster.Delete("receipt:never#owner@user:0"), make(chan feed.Attempt, 100)
	w.Nodes[slices.Index(w.clients, client)].Node.Feed.Observe(func(a feed.Attempt) {
		if a.Author != flooder && len(a.Updates) == 1 && a.Updates[0].Delete && a.Updates[0].Key == updates[0].Key {
			attempts <- a
		}
	})
	ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
	defer cancel()
	began := time.Now()
	_, err := client.Write(ctx, updates)
	done := time.Now()
	time.Sleep(60 * time.Millisecond) // The record of the log is at most one retry behind.
	var counted tuple.Revision
	for rejections := 0; len(attempts) > 0; rejections++ {
		a := <-attempts
		if waited := a.Sent.Sub(began); waited > limit-tripTime {
			w.Errorf("%s kept a write waiting for %v", client.Conn.Target(), waited)
		}
		conflict, _ := errors.AsType[change.ConflictError](a.Err)
		if rejections < maxRejections && a.Answered.Sub(began) <= limit && w.log.hasSchema(max(a.ReadAt, counted), conflict.Revision) {
			began, counted = a.Answered, conflict.Revision
		}
	}
	if took := done.Sub(began); err != nil || took > limit {
		w.Errorf("%s took no write within %v: %v after %v", client.Conn.Target(), limit, err, took)
	}
}

func (w *world) slowDisks(delay time.Duration, these ...*testcluster.Process) (mend func()) {
	w.note("each sync takes %v on %v", delay, names(these))
	for _, p := range these {
		p.SyncDelay.Store(int64(delay))
	}
	return both(w.disturb(these...), func() {
		for _, p := range these {
			p.SyncDelay.Store(0)
		}
	})
}

func (w *world) hangLeadersDisk() func() {
	w.calm()
	hung := w.leader()
	mend := w.slowDisks(storefault.Hang, hung)
	w.expectService(w.Nodes, callTimeout)
	if w.leader() == hung {
		w.Errorf("%s still leads", hung.Name)
	}
	return mend
}

// hangMostDisks lasts for longer than the grants that the clients write.
func (w *world) hangMostDisks() func() {
	mend := w.slowDisks(storefault.Hang, w.some(3, w.Voters)...)
	time.Sleep(2 * maxStaleness)
	return mend
}

func (w *world) crashVoters() func() {
	restart := w.crash(w.Voters...)
	time.Sleep(maxStaleness)
	return restart
}

func (w *world) hangDiskInElection() func() {
	w.calm()
	leader := w.leader()
	restart := w.crash(leader)
	w.wait(0, 400*time.Millisecond)
	mend := w.slowDisks(storefault.Hang, pick(w.random, without(w.Voters, processes{leader})...))
	w.expectService(w.Nodes, callTimeout)
	return both(mend, restart)
}

func (w *world) electWithSlowDisk() func() {
	w.calm()
	leader := w.leader()
	others := w.some(2, without(w.Voters, processes{leader}))
	mend := w.slowDisks(between(w.random, 1200*time.Millisecond, 1600*time.Millisecond), others[0])
	time.Sleep(3 * time.Second)
	restart := w.crash(leader, others[1])
	w.expectWrite(pick(w.random, w.clients...), 14*time.Second)
	return both(mend, restart)
}

func (w *world) deafenLeadersRegion() func() {
	w.calm()
	deaf := w.regionsOf(w.leader())
	heal := w.cutFrom(without(w.Processes(), deaf), deaf)
	w.expectService(without(w.Nodes, deaf), 3*time.Second)
	return heal
}

func (w *world) cutTwoRegions() func() {
	w.calm()
	lost := w.regionsOf(w.some(2, w.Voters)...)
	heal := w.isolate(lost)
	w.expectService(without(w.Nodes, lost), 3*time.Second)
	return heal
}

const flooder = "flood"

// floodWrites has another key offer three or ten times what the log takes, through two nodes.
func (w *world) floodWrites() func() {
	const perSecond = 100
	w.calm()
	body := change.Body{Kind: change.Write, Author: flooder, Metadata: []byte(strings.Repeat("x", 7<<10)), Updates: testcluster.Delete("receipt:never#owner@user:0")}
	for _, p := range w.Nodes {
		p.Node.Feed.SetWriteLimit(func() int { return perSecond * voter.WeightBytes(&change.Proposal{Body: body}) })
	}
	time.Sleep(time.Second)
	ctx, stop := context.WithCancel(w.Context())
	var writers sync.WaitGroup
	var saved, refused atomic.Int64
	began, gap := time.Now(), 2*time.Second/perSecond/pick[time.Duration](w.random, 3, 10)
	for _, p := range w.some(2, w.Nodes) {
		writers.Go(func() {
			for pause.For(ctx, gap) {
				writers.Go(func() {
					_, err := p.Node.Feed.Commit(ctx, change.Proposal{ReadAt: p.Node.Replica.Head().Revision, Body: body})
					if errors.Is(err, change.ErrBusy) {
						refused.Add(1)
					} else if err == nil || errors.Is(err, change.ErrConflict) { // The clients change the schema now and then.
						saved.Add(1)
					}
				})
			}
		})
	}
	time.Sleep(3 * time.Second)
	w.expectServiceBy(w.Nodes, func(client *testcluster.Client) { w.expectWriteInFlood(client, 3*time.Second) })
	stop()
	writers.Wait()
	if rate := float64(saved.Load()) / time.Since(began).Seconds(); rate < 0.8*perSecond || refused.Load() == 0 {
		w.Errorf("the log answered %.0f of the flood's writes a second, and %d were refused", rate, refused.Load())
	}
	for _, p := range w.Nodes {
		p.Node.Feed.SetWriteLimit(p.Node.Replica.Store().WriteLimit)
	}
	return func() {}
}
