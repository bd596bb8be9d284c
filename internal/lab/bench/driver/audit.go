package driver

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quillhouse.example/pemba/internal/lab/bench/history"
	"quillhouse.example/pemba/internal/lab/bench/target"
	"quillhouse.example/pemba/internal/lab/bench/workload"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
)

const (
	// readsPerSample is the number of written tuples read back for each answer in the sample.
	readsPerSample = 0.1
	// settleFor lets writes that were given up on commit, if they are going to.
	settleFor = 3 * time.Second
)

// Audit completes a record whose journal has been added to it, as Run does without Config.Journal.
func Audit(ctx context.Context, w *workload.World, t *target.Target, c Config, record *history.Record) error {
	r, err := newRun(w, t, c)
	if err != nil {
		return err
	}
	if r.record, r.doubtAfter = record, record.Start; c.Failover {
		defer r.watchHealth(ctx, t.Nodes)()
	}
	return r.audit(ctx)
}

// audit completes the record: it finds which failed writes were applied, and reads written tuples back.
func (r *run) audit(ctx context.Context) (err error) {
	record := r.record
	if err := ctx.Err(); err != nil || r.Sample == 0 {
		return err
	}
	defer func() {
		if err != nil {
			record.End = history.Snapshot{}
		}
	}()
	slices.SortFunc(record.Writes, func(a, b history.Write) int { return cmp.Compare(a.Sent, b.Sent) })
	doubtful := map[workload.Tuple]bool{}
	for _, w := range record.Writes {
		if w.Revision == 0 {
			for _, u := range r.traffic.Write(w.Edit).Updates {
				doubtful[u.Tuple] = true
			}
		}
	}
	if len(doubtful) > 0 {
		pause.For(ctx, settleFor)
	}
	if record.End, err = r.target.Head(ctx, r.askable(r.target.Nodes)...); err != nil {
		return fmt.Errorf("read the final snapshot: %w", err)
	}
	if len(doubtful) > 0 && !record.Opaque {
		if r.Changes == nil {
			r.Changes = r.nearby().Changes
		}
		acknowledged := make([]tuple.Revision, len(record.Writes))
		for i, w := range record.Writes {
			acknowledged[i] = w.Revision
		}
		slices.Sort(acknowledged)
		err := r.Changes(ctx, r.traffic.World, r.doubtAfter, record.End, func(c history.Change) {
			_, ours := slices.BinarySearch(acknowledged, c.Revision)
			if !ours && slices.ContainsFunc(c.Updates, func(u workload.Update) bool { return doubtful[u.Tuple] }) {
				record.Seen = append(record.Seen, c)
			}
		})
		if record.Watched = err == nil; err != nil {
			record.Seen = nil
			slog.Warn("failed writes cannot be placed, so answers that depend on them stay undecided", "error", err)
		}
	}
	return r.readBack(ctx)
}

// nearby returns the nodes that get this generator's checks. Each generator begins at another, so that no node sends the run's whole log to them all.
func (r *run) nearby() *target.Target {
	nodes := r.askable(r.checked)
	first := r.Part % len(nodes)
	return &target.Target{Nodes: slices.Concat(nodes[first:], nodes[:first])}
}

func (r *run) readBack(ctx context.Context) error {
	record, chosen := r.record, map[workload.Tuple]bool{}
	for _, i := range r.random(auditStream).Perm(len(record.Writes)) {
		if float64(len(chosen)*r.Generators) >= readsPerSample*float64(r.Sample) {
			break
		}
		for _, u := range r.traffic.Write(record.Writes[i].Edit).Updates {
			if !chosen[u.Tuple] {
				chosen[u.Tuple] = true
				record.Reads = append(record.Reads, history.Read{Tuple: u.Tuple})
			}
		}
	}
	nodes := r.askable(r.checked)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCalls)
	for i := range record.Reads {
		group.Go(func() (err error) {
			read := &record.Reads[i]
			read.Present, err = r.target.Exists(ctx, nodes, r.traffic.Spell(read.Tuple).Key, record.End)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("read written tuples back: %w", err)
	}
	return nil
}
