# Later pages of a fully consistent read or export listed rows that had been revoked

State: fixed. It had been closed as no fault, since all pages were promised to be of one snapshot. X13.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** With `fully_consistent`, a second page that was asked for a minute later still listed a deleted row.

**Cause.** A cursor asks for its own snapshot, and `fully_consistent` for the newest. The cursor won, in silence. A token newer than the cursor's snapshot was already refused.

**Fix.** A page of a read that asks for `fully_consistent` is of the newest snapshot, as a lookup's is, and each row names it. A position is an order of keys, so no row that stayed is skipped or listed twice.
An export names no snapshot in its pages, and is used for copies, so it must not mix two. It stays at the cursor's snapshot, scans the newest beside it, and fails at the first difference.
Every other consistency, or none, goes on at the cursor's snapshot as before. That is what `zed backup`, `pemba backup` and `pemba schema plan` send.

| Other option | Why not |
|---|---|
| Treat reads as exports are | It keeps both old promises, but `zed relationship read --consistency-full` would fail on any busy type |
| Leave deleted rows out of the cursor's snapshot | That is no snapshot at all: a grant and then its ban are deleted, and the copy has only the grant |
| Refuse every export with both | A program that resumes a quiet export would break for nothing |

**Cost.** A program that repeats `fully_consistent` with each cursor of a read no longer gets one snapshot, and each page takes a trip to the leader. One that does so with an export reads twice as much, and is refused if a later row has changed.
Both get the old behaviour by sending the cursor with no consistency. Nodes of the fifth version go on answering from the cursor's snapshot until they are upgraded.

**Tests.** `TestAFullyConsistentPageOfAReadIsOfTheNewestSnapshot` and `TestTheRestOfAFullyConsistentExportIsTrueOfBothSnapshotsOrRefused` fail without the fix.
