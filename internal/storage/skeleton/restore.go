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

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// restore makes the saved graph the keeper's first, and returns its follower. That is nil if there is no file that is beyond doubt.
func (k *Keeper) restore(ctx context.Context) (f *follower, _ saving) {
	defer k.expect(nil)
	began := time.Now()
	var d description
	var times restoreTimes
	err := k.config.File.Read(func(r io.Reader) error {
		in := saved.NewDecoder(r, magic)
		if !in.Require(in.Value(&d) && d.isSound()) {
			return in.Err()
		}
		if err := k.judge(ctx, &d); err != nil {
			return err
		}
		defer k.config.Source.Pin(d.Revision)() // The rows of later imports will be read.
		g := k.newGraph(d.Revision, d.Shape)
		prospect := k.prospectOf(g, &d)
		k.expect(prospect)
		k.config.Reserve(d.Usage.Bytes)
		end, err := k.decode(ctx, in, g, &d)
		if err != nil {
			return err
		}
		if times.reading = time.Since(began); d.Subjects {
			k.expect(&Prospect{prospect.At, prospect.Spares, numbering{g}})
		}
		f, err = k.resume(ctx, g, &d, end, &times)
		return err
	})
	if f == nil {
		k.reserve()
		if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
			k.config.Logger.Info("the saved skeleton is thrown away, and will be read from the cell", "cause", err)
			k.config.File.Remove()
			k.unsaved.Stop()
		}
		return nil, saving{}
	}
	k.config.Logger.Info("restored the skeleton", "objects", d.Usage.Objects, "revision", d.Revision,
		"reading", times.reading, "replaying", times.replaying, "awaiting_log", times.awaitingLog, "took", time.Since(began))
	return f, saving{saved.Schedule{Ended: time.Now()}, d, f.began, false}
}

// restoreTimes are those of the phases that need only the disk, and of the wait after them.
type restoreTimes struct{ reading, replaying, awaitingLog time.Duration }

func (k *Keeper) lastHead() *replica.Snapshot {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.head
}

// suits returns an error if the graph would not fit in a budget, or would have been made otherwise for it.
func (d *description) suits(maxBytes int) error {
	if d.Usage.Bytes > withSlack(maxBytes) || maxBytes > withSlack(d.MaxBytes) {
		return errors.New("it was made for another size of memory")
	}
	return nil
}

// judge returns an error if a file is not worth reading.
func (k *Keeper) judge(ctx context.Context, d *description) error {
	if err := d.suits(k.config.MaxBytes); err != nil {
		return err
	}
	chain := k.unsaved.Chain()
	if err := chain.Confirm(ctx, d.Stamp); err != nil {
		return err
	}
	head, recorded := k.lastHead(), d.Revision
	if end, ok := chain.Since(d.Revision).End(); ok {
		recorded = end.Revision
	}
	// A revision costs about as much to replay as a link does to read.
	if head.Revision > recorded+tuple.Revision(d.Usage.links()+saved.ManyRevisions) {
		return errors.New("the log since then is longer than the skeleton")
	}
	return d.LeadsTo(head)
}

// decode reads what follows the description, and returns the stamp from which the graph can be made exact.
func (k *Keeper) decode(ctx context.Context, in *saved.Decoder, g *Graph, d *description) (end saved.Stamp, _ error) {
	g.decodeBlocks(ctx, in, d)
	in.Value(&end)
	if err := cmp.Or(ctx.Err(), in.Finish()); err != nil {
		return end, err
	}
	g.index(d)
	return end, k.unsaved.Chain().Confirm(ctx, end)
}

// resume has a decoded graph follow the log from the head on, and publishes it once it has replayed what it missed.
func (k *Keeper) resume(ctx context.Context, g *Graph, d *description, end saved.Stamp, times *restoreTimes) (*follower, error) {
	k.mu.Lock()
	if err := end.LeadsTo(k.head); err != nil {
		k.mu.Unlock()
		return nil, err
	}
	f := newFollower(ctx, k, k.head, omissions{types: d.Omitted, unfitBytes: d.UnfitBytes})
	f.graph, f.tracks, f.keepsSubjects = g, d.Tracks.restored(d.Shape.LaneBits), d.Subjects
	f.behind, f.restored, f.replaying = true, true, true
	f.restoredAt = k.head.Revision
	f.filled.Store(true)
	if d.SchemaRevision != k.head.SchemaRevision {
		f.adoptPlan(d.Kinds)
	}
	f.tracks.prune(k.head.Plan) // Another version of the program may keep other kinds.
	f.relayOut()
	g.hubs.restore(d.Hubs, f.layout)
	k.add(f)
	k.mu.Unlock()

	err := f.replay(d, times)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil {
		k.drop(f, err)
		k.running--
		return nil, fmt.Errorf("replay the log since then: %w", err)
	}
	k.numbers = max(k.numbers, g.blocks*BlockSize)
	return f, nil
}

// adoptPlan precedes the replay of a graph that was saved under an earlier schema, with some kinds.
//
// Tracks go by the names of kinds, and the whole log is replayed under the head's plan. So whatever schemas came between,
// a track gets all its changes if that plan may keep its kind, and otherwise none.
func (f *follower) adoptPlan(savedKinds []string) {
	kinds := kindsByName(f.through.Plan)
	maps.DeleteFunc(f.tracks.named, func(name trackName, _ *track) bool { return kinds[name.kind] == nil })
	for _, k := range f.through.Plan.Kinds {
		if _, existed := slices.BinarySearch(savedKinds, k.String()); existed || savedKinds == nil {
			continue
		}
		for d := range directions {
			isWanted := f.wanted.wants(k, d) && (d != Member || f.keepsSubjects)
			if isWanted && f.tracks.of(k, d) == nil && f.tracks.hasLaneFor(k, d) {
				f.tracks.begin(k, d) // The replay will give it all that it has.
			}
		}
	}
}
