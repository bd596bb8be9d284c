// Package format numbers the sets of formats in which a cluster's processes write to the log and to each other.
//
// A program reads every level up to its own. A cluster has one level in force, which is part of its placement: it
// changes at one revision for everybody, only upwards, and only once every voter and node has said that it reads
// the new one. So whatever belongs to a level may be written or sent as soon as that level is in force, and not before.
//
// No program older than the seventh release can be a peer of this one, so every member reads Oldest, and what belongs
// to that level or a lower one needs no gate. The lower levels remain only in old data. The first leader that finds such a log
// raises it to Oldest, and no node serves until then.
//
// What a process keeps on its own disk has versions of its own, and needs no level until it is sent to a peer.
package format

// Level is one set of formats. Its values are stored. The zero value, as before a cluster's first placement or in
// a message from a program that says nothing, is below them all.
type Level uint8

// The levels.
const (
	// Level1 is that of the first two releases.
	Level1 Level = iota + 1
	// Level2 is that of the third. It adds a layout of lists that the skeleton can read, authors in records, the audit trail
	// and restores.
	Level2
	// Level3 is that of the fourth. It adds:
	//   - idempotency keys on the voters' disks, which they look up and copy from each other.
	//   - epochs, in placements and in tokens.
	//   - an order of LookupResources that goes level by level, in cursors.
	//   - names for an import's parts that differ between limited keys.
	Level3
	// Level4 is that of the fifth. It adds:
	//   - an import's relationships by their IDs, which nodes send each other for their skeletons, and the call to read them before the commit.
	//   - a version of the log's entries at which a voter of the fourth release stops.
	//   - compressed records in the log's entries, and one string for the small proposals that a voter forwards.
	//   - terms, in the first record of each leader and in tokens.
	//   - calls by which the operator has a voter skip a copy that it cannot finish, accept a step of its clock, or note a rollback.
	//   - the voters' objections to a slow leader, and the trials of their links. A voter that reads it makes them at once,
	//     since one of the fourth release answers a trial as a ping, and a dismissal as news of a later term.
	//   - the call for the idempotency keys of past records, and the records in which a restore inherits keys and a trail.
	//   - the demotion of a silent voter, in the log's lists of members.
	//   - the log's time, and the leader's word that writes need not wait to be gathered, in voters' answers to pings.
	//   - schemas that use extended ids.
	//   - segments without lists, in copies of slots.
	//   - reads of the relationships of many subjects at once, which covers need.
	//   - an order of LookupResources that depends on the wildcards that are stored, in cursors.
	//   - the filters that a change has cleared, in its record.
	//   - streams on which a node sends its proposals in batches, where each was a call.
	//   - requests for a subject's widened list, and the mark on requests for lists that are costly.
	//   - subproblems and their results, and requests for many lists at once, from which nodes make their halos.
	//   - unsorted rows of imports, orders to sort them, and the posts of the clients of one load.
	//   - the lists that go with a check which is handed over.
	//   - the labels of tangled hierarchies, referrals to their homes, and searches there.
	//   - the kinds of relationship that resources' lists retain, in schemas.
	Level4
	// Level5 is that of the sixth. It adds:
	//   - a version of the log's entries at which a voter of the fifth release stops.
	//   - commits and elections without the two voters of a half-done swap, while both are down.
	//   - the limit of a partial deletion, in its proposal and its record.
	//   - the call by which a node pages through a voter's idempotency keys, for backups.
	//   - the names of the clients whose keys a restore has brought, in the origin of Schema records.
	//   - the assumed relationships of a check that is handed over.
	//   - terms that are never merged, in leaders' first records and in checkpoints.
	//   - a write's claim to crowd an object.
	//   - the latest time at which a record may have been made, if its own is in doubt.
	//   - the mark of an earlier record, in a node's probe.
	//   - the revision that ended a restore, beside those names.
	//   - the call by which a node reads the rows of many imports in one pass.
	//   - the order of a lookup that is nearest first throughout, in its cursors.
	//   - the records in which a restore inherits the names of imports.
	//   - the name of a keyed deletion's round, in its cursor, and so in the next round's digest.
	//   - a key for slots, in the first record of a log. That is before any level is in force.
	Level5
	// Level6 is that of the seventh. It adds:
	//   - a version of the log's entries at which a voter of the sixth release stops.
	//   - the proof that a voter's watermark gives, which a run of the sixth release would not end.
	//   - the latest promotion, in placements.
	//   - the call by which a node asks another whether it still accepts a client key.
	//   - the call by which nodes merge the names of imports.
	//   - the order of a lookup that may hurry, in its cursors.
	//   - the stream on which a node copies another's saved skeleton, and the call by which cells take turns to read one.
	Level6
	// Level7 is that of the eighth. docs/internals/architecture.md has the same list. It adds:
	//   - a version of the log's entries at which a voter of the seventh release stops.
	//   - the mark on a proposal whose limit is only its caller's deadline.
	//   - the lease of a large write or an import, and the proposals that renew it.
	//   - schemas that include a partial whose name has a prefix.
	//   - the position at which a census took over a lookup's order, in its cursors.
	Level7

	// Oldest is the lowest level at which this program serves.
	Oldest = Level6
	// Newest is the highest level that this program reads.
	Newest = Level7
)

// Limit gives the highest level that a process says it reads. Only tests, to hold a cluster at an old level, set one.
type Limit func() Level

// Reads returns the limit's level, or Newest if there is no limit.
func (l Limit) Reads() Level {
	if l == nil {
		return Newest
	}
	return l()
}

// Oldest returns the lowest level at which the process serves. A limit below Oldest lets a test make old data.
func (l Limit) Oldest() Level { return min(Oldest, l.Reads()) }
