package skeleton

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// FileName is that of the saved skeleton, in a node's directory.
const FileName = "skeleton"

const (
	// A save is due at once when the links have grown by a part in grownShare.
	grownShare = 8
	// Saving so many objects costs about what replaying one revision does.
	objectsPerRevision = 32
)

var errOvertaken = errors.New("the skeleton changed its form while it was being saved")

// description is all of a saved skeleton but its blocks.
//
// A graph is saved while the log goes on changing it, and takes no lock for that. So each link is in the file as it was
// at some revision between the description's and that of a second stamp, which ends the file. A change sets or removes one
// link, whatever that was before. So replaying the log from the first stamp makes all exact from the second on.
// Objects that are numbered after the first are left out, with the links to them, which that replay adds again.
type description struct {
	saved.Stamp
	// Version and MaxBytes are the Config's.
	Version  string
	MaxBytes int
	Usage    Usage

	// These are the graph's.
	VertexBits, Blocks    int
	Next                  map[string]Vertex
	Wear, Labelled, Parts int

	// These are the follower's.
	Tracks     savedTracks
	Omitted    map[string]bool
	Subjects   bool
	UnfitBytes int
	// Kinds names those of its plan. No other had any relationships.
	Kinds []string
}

func (u Usage) links() int { return u.Relationships + u.Memberships }

// image is a graph as it was when a save began.
type image struct {
	description
	at           *replica.Snapshot
	subjectEpoch uint64
}

// saving is a keeper's account of its file. Only one goroutine uses it.
type saving struct {
	schedule saved.Schedule
	// last is what was last saved or restored, or failed to be saved, and began is its follower's.
	last  description
	began time.Time
}

// keepSaving saves the graph that serves, whenever that is due, until the context ends.
func (k *Keeper) keepSaving(ctx context.Context, s saving) {
	for pause.For(ctx, tick) {
		if k.config.File.GiveWay() {
			k.config.Logger.Warn("the saved skeleton was removed to make room on the disk, so the next start will take longer")
		}
		f := k.serving.Load()
		if f == nil {
			continue
		}
		due := f.imageIfDue(&s)
		if due == nil {
			continue
		}
		attempt := saved.Begin()
		switch err := f.save(due, attempt); {
		case err == nil:
			k.saves.Add(1)
		case f.ctx.Err() == nil && !errors.Is(err, errOvertaken):
			k.config.Logger.Warn("the skeleton could not be saved, so the next start will take longer", "error", err)
		}
		s = saving{attempt.End(), due.description, f.began}
	}
}

// imageIfDue returns nil unless the graph is whole, and it is time to save it.
func (f *follower) imageIfDue(s *saving) *image {
	f.mu.Lock()
	defer f.mu.Unlock()
	g, config := f.graph, &f.keeper.config
	isWhole := f.filled.Load() && len(f.reads[innerPart])+len(f.reads[subjectPart])+len(f.cut) == 0
	isImporting := f.lastImport > f.through.Revision // Its links would count as saved, and the file would lack them.
	if !isWhole || isImporting || f.spent.Load() || g.Objects == 0 || !s.schedule.IsDue(f.staleness(s)) {
		return nil
	}
	return &image{at: f.through, subjectEpoch: g.subjectEpoch.Load(), description: description{
		Version: config.Version, MaxBytes: config.MaxBytes, Usage: g.Usage,
		VertexBits: int(g.vertexBits), Blocks: g.blocks, Next: maps.Clone(g.next), Wear: g.wear, Labelled: g.labelled, Parts: g.parts,
		Tracks: f.tracks.saved(), Omitted: f.omitted.types, Subjects: f.keepsSubjects,
		UnfitBytes: f.omitted.unfitBytes, Kinds: slices.Sorted(maps.Keys(kindsByName(f.through.Plan))),
	}}
}

func (f *follower) staleness(s *saving) saved.Staleness {
	last, now := &s.last, f.graph.Usage
	hasGrown := now.links() > last.Usage.links()+max(last.Usage.links()/grownShare, sliceLinks)
	switch {
	case f.through.Revision-last.Revision >= saved.MostRevisions:
		return saved.Expiring
	case !f.began.Equal(s.began), f.through.SchemaRevision != last.SchemaRevision, hasGrown:
		return saved.Outdated
	case f.through.Revision-last.Revision >= tuple.Revision(max(saved.ManyRevisions, now.Objects/objectsPerRevision)), f.lastImport > last.Revision:
		return saved.Behind
	default:
		return saved.Slight
	}
}

func (f *follower) save(of *image, attempt *saved.Attempt) (err error) {
	config := &f.keeper.config
	if of.Stamp, err = saved.StampOf(f.ctx, config.Source, of.at); err != nil {
		return err
	}
	file, pace := config.File, config.Pacer()
	file.Attempt = attempt
	return file.Write(int64(of.Usage.Bytes), func(w io.Writer) error {
		out := saved.NewEncoder(w, magic)
		out.Value(of.description)
		f.graph.encodeBlocks(f.ctx, out, &of.description, func() { attempt.Rest(pace) })
		var last *replica.Snapshot
		err := f.locked(func() error {
			if last = f.through; last.SchemaRevision != of.SchemaRevision || f.graph.subjectEpoch.Load() != of.subjectEpoch {
				return errOvertaken
			}
			return nil
		})
		if err != nil {
			return err
		}
		end, err := saved.StampOf(f.ctx, config.Source, last)
		out.Value(end)
		return errors.Join(err, out.Finish())
	})
}
