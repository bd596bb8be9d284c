package skeleton

import (
	"cmp"
	"maps"
	"time"

	"quillhouse.example/pemba/internal/model/tuple"
	"quillhouse.example/pemba/internal/storage/list"
	"quillhouse.example/pemba/internal/storage/replica"
)

// replay makes the log's changes up to the follower's first snapshot, and leaves the rows of imports to reads.
// It takes those that the disk has first, since the log may be long in coming. No other goroutine of the follower runs yet.
func (f *follower) replay(d *description, times *restoreTimes) error {
	began, unsaved := time.Now(), f.keeper.unsaved
	r := replayer{follower: f, saved: d, after: d.Revision}
	recorded := *f.through
	if end, ok := unsaved.Chain().Since(d.Revision).End(); ok {
		recorded.Revision = min(recorded.Revision, end.Revision)
		if err := r.replayThrough(&recorded); err != nil {
			return err
		}
		if err := r.foldSoFar(); err != nil {
			return err
		}
	}
	times.replaying = time.Since(began)
	if err := f.keeper.awaitLog(f.ctx); err != nil {
		return err
	}
	times.awaitingLog = time.Since(began) - times.replaying
	_, _ = unsaved.Flush(f.ctx) // If this fails, the log must do.
	if err := r.replayThrough(f.through); err != nil {
		return err
	}
	if err := f.fold(f.through); err != nil { // That also gives up the snapshots before the head.
		return err
	}
	return f.write(func() {
		f.replaying = false
		f.extend(nil)
		f.reveal()
	})
}

// replayer is a follower in the midst of its replay.
type replayer struct {
	*follower
	saved *description
	// All changes through after have been made. last has the revision and the time of the last record that had any.
	after tuple.Revision
	last  replica.Snapshot
	// changes have yet to be made, and take sizeBytes.
	changes   []stamped
	sizeBytes int
}

// replayThrough goes on to a snapshot that has the follower's plan.
func (r *replayer) replayThrough(through *replica.Snapshot) error {
	chain := r.keeper.unsaved.Chain().Since(r.saved.Revision)
	missed := chain.Missed(r.saved.Kinds)
	r.mu.Lock()
	maps.DeleteFunc(r.tracks.named, func(name trackName, _ *track) bool { return missed[name.kind] })
	r.relayOut()
	r.mu.Unlock()
	if err := chain.Replay(r.ctx, r.after, through, r.take); err != nil {
		return err
	}
	r.after = through.Revision
	return r.makeChanges()
}

func (r *replayer) take(record *list.Resolved) error {
	earlier := len(r.changes)
	r.changes = appendChanges(r.changes, record)
	r.sizeBytes += changesBytes(r.changes[earlier:])
	r.last.Revision, r.last.Time = record.Revision, record.Time
	rows := importedBy(record.Record, r.through)
	if rows == nil && r.sizeBytes < pieceBytes {
		return nil
	}
	err := cmp.Or(r.makeChanges(), r.replayImport(rows, record.Revision))
	if err == nil && (r.graph.isCluttered() || r.graph.hasManyEdits()) {
		return r.foldSoFar()
	}
	return err
}

// makeChanges is applyAll without its yields. The log waits for nothing yet, and each would lose a turn to the loading of lists.
func (r *replayer) makeChanges() error {
	changes := r.changes
	r.changes, r.sizeBytes = changes[:0], 0
	return r.locked(func() error {
		defer r.graph.flood(len(changes)*EditCost, false)
		return r.apply(changes, allDirections)
	})
}

func (r *replayer) foldSoFar() error {
	if r.lastImport != 0 || r.last.Revision == 0 {
		return nil
	}
	return r.fold(new(r.last))
}

// hasManyEdits reports whether they take half of what withSlack allows for them. A replay may bring hours of them.
func (g *Graph) hasManyEdits() bool {
	return 2*wordBytes*(g.edits[innerPart].live+g.edits[subjectPart].live) > withSlack(g.maxBytes)-g.maxBytes
}

// replayImport does nothing if the rows are nil.
func (f *follower) replayImport(rows *imported, revision tuple.Revision) error {
	if rows == nil {
		return nil
	}
	if rows.large { // It is weighed by the peers' counts.
		if err := f.keeper.awaitLog(f.ctx); err != nil {
			return err
		}
	}
	if err := f.weighImport(rows, revision); err != nil {
		return err
	}
	var unread []wantedLinks
	for _, k := range rows.kinds {
		unread = append(unread, wantedLinks{k, allDirections})
	}
	return f.write(func() {
		f.lastImport = revision
		f.deferImport(unread, revision)
	})
}
