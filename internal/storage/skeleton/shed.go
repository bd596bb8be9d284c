package skeleton

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quillhouse.example/pemba/internal/model/invariants"
)

// After subjects have been shed they stay out for a time, which doubles from the first to the last of these.
const firstSubjectsPause, lastSubjectsPause = 2 * tick, time.Hour

// It begins again with the first once they have been whole for provenTime, or for as long as the last pause.
const provenTime = 5 * time.Minute

// subjectKeeping is a follower's account of subjects. A graph has all of them or none. It does without at no other
// cost than that checks need their lists, so that is the remedy for anything that goes wrong with them.
type subjectKeeping struct {
	keepsSubjects bool
	subjectsPause time.Duration
	subjectsAfter time.Time
	// wholeSince is zero while it lacks any.
	wholeSince time.Time
}

func (f *follower) mayKeepSubjects() bool {
	return f.keeper.config.SubjectRoom != nil && len(f.omitted.types)+len(f.cut) == 0 && !f.spent.Load()
}

func (f *follower) hasSubjects() bool {
	isNeeded := func(r *read) bool { return r.isAwaited() && !r.forScopes }
	return f.keepsSubjects && !slices.ContainsFunc(f.reads[subjectPart], isNeeded) && !f.replaying
}

// awaitsSubjects reports whether subjects have yet to be weighed, some kind of theirs is being read whole, or the saved graph
// lacked an import of them. Later imports do not count, or a node that starts during a run of those would never be warm.
func (f *follower) awaitsSubjects() bool {
	isFirst := func(r *read) bool { return !r.forScopes && (!r.imported || r.revision <= f.restoredAt) }
	return !f.filled.Load() || slices.ContainsFunc(f.reads[subjectPart], isFirst)
}

// retriesSubjects reports whether subjects have been shed, and have not been whole since.
func (f *follower) retriesSubjects() bool {
	return f.filled.Load() && f.subjectsPause > 0 && f.wholeSince.IsZero()
}

// servesBetterThan reports whether it has subjects that its successor is still reading, and has given up no inner object's links.
func (f *follower) servesBetterThan(successor *follower) bool {
	successor.mu.Lock()
	awaits := successor.awaitsSubjects()
	successor.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for name, t := range f.tracks.named {
		if t.lost && name.direction != Member {
			return false
		}
	}
	return awaits && f.keepsSubjects
}

// inheritPause keeps subjects out for as long as a predecessor that has shed them would have. Their numbers may be
// the garbage for which it is replaced, so each new graph would otherwise fail in the same way, at once.
func (f *follower) inheritPause(predecessor *follower) {
	predecessor.mu.Lock()
	defer predecessor.mu.Unlock()
	if !predecessor.keepsSubjects && predecessor.neededNumbers.Load() == 0 {
		f.subjectKeeping = predecessor.subjectKeeping
	}
}

// weighSubjects takes subjects in if there is room to spare, and sheds them if there is none.
func (f *follower) weighSubjects() {
	if f.keeper.config.SubjectRoom == nil || !f.filled.Load() {
		return
	}
	if f.wholeSince.IsZero() && f.hasSubjects() {
		f.wholeSince = time.Now()
	}
	neededBytes, maxBytes := f.keeper.config.SubjectRoom()
	maxBytes = min(maxBytes, f.keeper.config.MaxBytes)
	neededBytes = max(neededBytes-f.graph.subjectNumberBytes(), 1) // Subjects that were shed have kept their numbers.
	switch sizeBytes := int(f.keeper.sizeBytes.Load()); {
	case f.keepsSubjects && sizeBytes > withSlack(maxBytes):
		f.shedSubjects(errFull)
	case !f.keepsSubjects && f.mayKeepSubjects() && sizeBytes+neededBytes <= maxBytes && time.Now().After(f.subjectsAfter) && !f.applying:
		if invariants.Enabled {
			invariants.Assert(f.graph.lacksSubjects(), "some links of subjects have outlived their shedding")
		}
		f.keepsSubjects = true
		if f.subjectsPause > 0 { // Any of those that were shed may have lost their links since.
			f.graph.Lost += f.graph.subjectBlocks * BlockSize
		}
		f.graph.raiseOldest(subjectPart, f.through.Revision)
		f.extendPart(subjectPart, nil)
		f.reveal()
	}
	if f.roomBytes = f.keeper.config.MaxBytes; f.keepsSubjects {
		f.roomBytes = maxBytes
	}
}

func (g *Graph) lacksSubjects() bool {
	return g.Memberships == 0 && g.records[subjectPart].used+g.edits[subjectPart].used == 0 &&
		!slices.ContainsFunc(g.overlaysAt(ever), func(o *overlay) bool { return o.part == subjectPart })
}

// subjectNumberBytes returns what the IDs and the cells take, of the objects that are only subjects.
func (g *Graph) subjectNumberBytes() int {
	return g.subjectBlocks * (idPageBytes + BlockSize*cellBytes)
}

// shedSubjects drops their links. The numbers that only those needed stay, and count as garbage.
func (f *follower) shedSubjects(cause error) {
	f.keeper.config.Logger.Info("the skeleton does without subjects for now, so more checks will take a round", "cause", cause)
	f.premises.part[subjectPart].void()
	f.graph.dropSubjects() // Before any overlay goes, so that a reader who misses one finds its view no longer exact.
	for _, r := range f.reads[subjectPart] {
		f.release(r)
	}
	f.keepsSubjects, f.reads[subjectPart] = false, nil
	if !f.wholeSince.IsZero() && time.Since(f.wholeSince) >= max(f.subjectsPause, provenTime) {
		f.subjectsPause = 0
	}
	f.wholeSince = time.Time{}
	f.subjectsPause = min(cmp.Or(2*f.subjectsPause, firstSubjectsPause), lastSubjectsPause)
	if errors.Is(cause, errFull) {
		f.subjectsPause = max(f.subjectsPause, time.Minute)
	}
	f.subjectsAfter = time.Now().Add(f.subjectsPause)
	f.tracks.endAll(Member)
	f.reserve(f.graph.Bytes)
	f.reveal()
}
