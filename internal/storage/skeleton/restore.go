package skeleton

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/plan"
	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// restore makes the saved graph the keeper's first, and returns its follower. That is nil if there is no file that is beyond doubt.
func (k *Keeper) restore(ctx context.Context) (f *follower, _ saving) {
	began := time.Now()
	var d description
	var readTime time.Duration
	err := k.config.File.Read(func(r io.Reader) error {
		in := saved.NewDecoder(r, magic)
		if !in.Require(in.Value(&d) && d.isSound()) {
			return in.Err()
		}
		if err := k.judge(ctx, &d); err != nil {
			return err
		}
		defer k.config.Source.Pin(d.Revision)() // The rows of later imports will be read.
		k.config.Reserve(d.Usage.Bytes)
		g, end, err := k.decode(ctx, in, &d)
		if readTime = time.Since(began); err == nil {
			f, err = k.resume(ctx, g, &d, end)
		}
		return err
	})
	if f == nil {
		k.config.Reserve(0)
		if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
			k.config.Logger.Info("the saved skeleton is thrown away, and will be read from the cell", "cause", err)
			k.config.File.Remove()
		}
		return nil, saving{}
	}
	k.config.Logger.Info("restored the skeleton", "objects", d.Usage.Objects, "revision", d.Revision, "reading", readTime, "took", time.Since(began))
	return f, saving{saved.Schedule{Ended: time.Now()}, d, f.began}
}

func (k *Keeper) lastHead() *replica.Snapshot {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.head
}

// judge returns an error if a file is not worth reading.
func (k *Keeper) judge(ctx context.Context, d *description) error {
	switch {
	case d.Version != k.config.Version:
		return fmt.Errorf("it was made by version %q", d.Version)
	case d.Usage.Bytes > withSlack(k.config.MaxBytes), k.config.MaxBytes > withSlack(d.MaxBytes):
		return errors.New("it was made for another size of memory")
	}
	if err := d.Confirm(ctx, k.config.Source); err != nil {
		return err
	}
	head := k.lastHead()
	// A revision costs about as much to replay as a link does to read.
	if head.Revision > d.Revision+tuple.Revision(d.Usage.links()+saved.ManyRevisions) {
		return errors.New("the log since then is longer than the skeleton")
	}
	return d.LeadsTo(head)
}

// decode reads what follows the description, and returns the stamp from which the graph can be made exact.
func (k *Keeper) decode(ctx context.Context, in *saved.Decoder, d *description) (_ *graph, end saved.Stamp, _ error) {
	g := newGraph(d.Revision, d.VertexBits, k.config.MaxBytes, k.config.MaxObjects)
	g.decodeBlocks(ctx, in, d)
	in.Value(&end)
	if err := cmp.Or(ctx.Err(), in.Finish()); err != nil {
		return nil, end, err
	}
	g.index(d)
	return g, end, end.Confirm(ctx, k.config.Source)
}

// resume has a decoded graph follow the log from the head on, and publishes it once it has replayed what it missed.
func (k *Keeper) resume(ctx context.Context, g *graph, d *description, end saved.Stamp) (*follower, error) {
	k.mu.Lock()
	if err := end.LeadsTo(k.head); err != nil {
		k.mu.Unlock()
		return nil, err
	}
	f := newFollower(ctx, k, k.head, omissions{types: d.Omitted, unfitBytes: d.UnfitBytes})
	f.graph, f.tracks, f.keepsSubjects = g, d.Tracks.restored(), d.Subjects
	f.behind, f.restored, f.replaying = true, true, true
	f.restoredAt = k.head.Revision
	f.filled.Store(true)
	if d.SchemaRevision != k.head.SchemaRevision {
		f.adoptPlan(d.Kinds)
	}
	f.relayOut()
	k.add(f)
	k.mu.Unlock()

	err := f.replay(d.Revision)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil {
		k.drop(f, err)
		k.running--
		return nil, fmt.Errorf("replay the log since then: %w", err)
	}
	k.wide = g.isWide()
	return f, nil
}

// adoptPlan precedes the replay of a graph that was saved under an earlier schema, with some kinds.
//
// Tracks go by the names of kinds, and the whole log is replayed under the head's plan. So whatever schemas came between,
// a track gets all its changes if that plan may keep its kind, and otherwise none.
func (f *follower) adoptPlan(savedKinds []string) {
	kinds := kindsByName(f.through.Plan)
	maps.DeleteFunc(f.tracks.named, func(name trackName, _ *track) bool { return kinds[name.kind] == nil })
	f.tracks.prune(f.through.Plan)
	for _, k := range f.through.Plan.Kinds {
		if _, existed := slices.BinarySearch(savedKinds, k.String()); existed || savedKinds == nil {
			continue
		}
		for d := range directions {
			isWanted := f.wanted.wants(k, d) && (d != member || f.keepsSubjects)
			if isWanted && f.tracks.of(k, d) == nil && f.tracks.hasLaneFor(k, d) {
				f.tracks.begin(k, d) // The replay will give it all that it has.
			}
		}
	}
}

// replay makes the log's changes up to the follower's first snapshot, and leaves the rows of imports to reads.
// No other goroutine of the follower runs yet.
func (f *follower) replay(after tuple.Revision) error {
	head := f.through
	var changes []stamped
	err := f.keeper.config.Source.Replay(f.ctx, after, head, func(record *list.Resolved) error {
		changes = appendChanges(changes, record)
		rows := importedBy(record.Record, head)
		if rows == nil && len(changes) < sliceLinks {
			return nil
		}
		err := cmp.Or(f.replayChanges(changes), f.replayImport(rows, record.Revision))
		if changes = changes[:0]; err == nil && f.lastImport == 0 && f.graph.isCluttered() {
			err = f.fold(&replica.Snapshot{Revision: record.Revision, Time: record.Time})
		}
		return err
	})
	if err == nil {
		err = cmp.Or(f.replayChanges(changes), f.fold(head)) // That also gives up the snapshots before the head.
	}
	if err != nil {
		return err
	}
	return f.locked(func() error {
		f.replaying = false
		f.extend(func(*plan.Kind) bool { return false }, down, up)
		if f.keepsSubjects {
			f.extend(func(*plan.Kind) bool { return false }, member)
		}
		f.reveal()
		return nil
	})
}

// replayChanges is applyAll without its yields. The log waits for nothing yet, and each would lose a turn to the loading of lists.
func (f *follower) replayChanges(changes []stamped) error {
	return f.locked(func() error {
		defer f.graph.flood(len(changes)*editCost, false)
		return f.apply(changes, allDirections)
	})
}

// replayImport does nothing if the rows are nil.
func (f *follower) replayImport(rows *imported, revision tuple.Revision) error {
	if rows == nil {
		return nil
	}
	if err := f.weighImport(rows, revision); err != nil {
		return err
	}
	var unread []wantedLinks
	for _, k := range rows.kinds {
		unread = append(unread, wantedLinks{k, allDirections})
	}
	return f.locked(func() error {
		f.lastImport = revision
		f.deferImport(unread, revision)
		return nil
	})
}
