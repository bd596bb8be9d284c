package skeleton

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/pause"
	"quillhouse.example/pemba/internal/storage/replica"
	"quillhouse.example/pemba/internal/storage/saved"
)

// FileName is that of the saved skeleton in a node's directory.
const FileName = "skeleton"

const (
	// A save is due at once when the links have grown by a part in grownShare.
	grownShare = 8
	// A period has a change for each linksPerChange links, up to quickChanges, which take a few seconds to replay.
	// A larger graph waits for one for each objectsPerChange, which take about as long as its file does to read.
	linksPerChange, quickChanges, objectsPerChange = 4, 4 << 20, 16
)

// description is all of a saved skeleton but its blocks.
//
// A graph is saved while the log goes on changing it, and takes no lock for that. So each link is in the file as it was
// at some revision between the description's and that of a second stamp, which ends the file. A change sets or removes one
// link, whatever that was before. So replaying the log from the first stamp makes all exact from the second on.
// Objects that are numbered after the first are left out, with the links to them, which that replay adds again.
type description struct {
	saved.Stamp
	// MaxBytes is the Config's.
	MaxBytes int
	Usage    Usage

	// These are the graph's.
	Shape                 shape
	Banks                 []savedBank
	Wear, Labelled, Parts int
	Garbage               garbage
	Hubs                  savedHubs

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
	at     *replica.Snapshot
	ticket ticket
}

// saving is a keeper's account of its file. Only one goroutine uses it.
type saving struct {
	schedule saved.Schedule
	// last is what was last saved or restored, or failed to be saved, and began is its follower's.
	last  description
	began time.Time
	// lacksFile is set if that failed, or the file has been removed since.
	lacksFile bool
}

func newUnsaved(c *Config) *saved.Changes {
	return c.File.Changes(c.Source, mayKeepAny, c.MaxBytes, c.Logger)
}

// keepSaving saves the graph that serves, whenever that is due, until the context ends.
func (k *Keeper) keepSaving(ctx context.Context, s saving) {
	for pause.For(ctx, tick) {
		if k.config.File.GiveWay() {
			k.config.Logger.Warn("the saved skeleton was removed to make room on the disk, so the next start will take longer")
		}
		if !s.lacksFile && !k.config.File.Exists() {
			s.lacksFile = true
			k.unsaved.Stop()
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
		err := f.save(due, attempt)
		switch {
		case err == nil:
			k.unsaved.Forget(due.Revision)
			k.saves.Add(1)
		case f.ctx.Err() == nil && !errors.Is(err, errOvertaken):
			k.config.Logger.Warn("the skeleton could not be saved, so the next start will take longer", "error", err)
		}
		if s = (saving{attempt.End(), due.description, f.began, err != nil}); ctx.Err() == nil && !k.config.File.Exists() {
			k.unsaved.Stop()
		}
	}
}

// imageIfDue returns nil unless the graph is whole, and it is time to save it.
func (f *follower) imageIfDue(s *saving) *image {
	f.keeper.mu.Lock() // So that the head is the graph's, unless that is behind.
	defer f.keeper.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	g, config := f.graph, &f.keeper.config
	isWhole := f.filled.Load() && len(f.reads[innerPart])+len(f.reads[subjectPart])+len(f.cut) == 0
	isImporting := f.lastImport > f.through.Revision // Its links would count as saved, and the file would lack them.
	if !isWhole || isImporting || f.spent.Load() || g.Objects == 0 {
		return nil
	}
	if staleness, isStale := f.staleness(s); !isStale || !s.schedule.IsDue(staleness) {
		return nil
	}
	f.keeper.unsaved.Mark()
	return &image{at: f.through, ticket: f.ticket(&f.premises.part[subjectPart]), description: description{
		MaxBytes: config.MaxBytes, Usage: g.Usage, Garbage: g.garbage, Hubs: g.hubs.saved(f.through.Plan),
		Shape: shape{int(g.vertexBits), f.tracks.laneBits, int(g.bankBits)}, Banks: g.savedBanks(), Wear: g.wear, Labelled: g.labelled, Parts: g.parts,
		Tracks: f.tracks.saved(), Omitted: f.omitted.types, Subjects: f.keepsSubjects,
		UnfitBytes: f.omitted.unfitBytes, Kinds: slices.Sorted(maps.Keys(kindsByName(f.through.Plan))),
	}}
}

// staleness reports false while the file and the changes since are all that a restart needs.
func (f *follower) staleness(s *saving) (_ saved.Staleness, isStale bool) {
	last, now := &s.last, f.graph.Usage
	hasGrown := now.links() > last.Usage.links()+max(last.Usage.links()/grownShare, sliceLinks)
	period := saved.Period{Changes: max(saved.ManyRevisions, min(now.links()/linksPerChange, quickChanges), now.Objects/objectsPerChange)}
	if peers := f.keeper.config.Peers; peers != nil {
		period.Phase = peers.Phase()
	}
	hasBetterLabels := last.Wear*wornShare > last.Labelled && !f.graph.isWorn() // Each start would otherwise compute them again.
	changes, areRecorded := f.keeper.unsaved.Backlog(last.Revision)
	switch {
	case !f.began.Equal(s.began), f.through.SchemaRevision != last.SchemaRevision, hasGrown:
		return saved.Outdated, true
	case period.HasTurned(changes, last.Revision, f.through.Revision), hasBetterLabels, f.lastImport > last.Revision,
		!areRecorded && f.through.Revision-last.Revision >= saved.ManyRevisions:
		return saved.Behind, true
	default:
		hasGained := last.Subjects != f.keepsSubjects || f.hasNewMemberLanes(last) || f.graph.hubs.haveOutgrown(last.Hubs)
		return saved.Slight, s.lacksFile || !areRecorded || hasGained
	}
}

func (f *follower) hasNewMemberLanes(since *description) bool {
	for group, taken := range f.tracks.taken {
		if group.direction == Member && taken != since.Tracks.Taken[Member][group.typeName] {
			return true
		}
	}
	return false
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
		f.graph.encodeBlocks(of.ticket.ctx, out, &of.description, attempt, pace)
		// If the changes cannot be written, the file will have to do with the log.
		end, unflushed := f.keeper.unsaved.Flush(f.ctx)
		var last *replica.Snapshot
		err := f.install(of.ticket, func() error {
			isReplanned := f.through.SchemaRevision != of.SchemaRevision
			// The file would have links in lanes that its description leaves free.
			hasNewLanes := of.Subjects && f.hasNewMemberLanes(&of.description)
			if last = f.through; isReplanned || hasNewLanes {
				return errOvertaken
			}
			return nil
		})
		if err != nil {
			return err
		}
		if unflushed != nil {
			end, err = saved.StampOf(f.ctx, config.Source, last)
		}
		out.Value(end)
		return errors.Join(err, out.Finish())
	})
}
