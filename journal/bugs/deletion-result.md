# A deletion's result was not true at its own revision

State: fixed, but for the count of a repeat that comes after the history. X8.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** The count included rows that expired between the read and the commit. A deletion said PARTIAL when another write, or an expiry, had removed the rest.

**Cause.** The result was made at the snapshot that was read, and the proposal claimed nothing about expiry, or about the match that it left.

**Fix.** A partial deletion rests on the first match that it leaves, as a precondition does. A deletion with rows that expire within two minutes is counted again at its record's time, from the log and the history, so that a repeat is answered alike.
That takes a flag in the stored result, and so format 3. For rows that expire later, the log rejects the attempt if one has.
Rejecting in every case was not tried: a deletion whose rows expire all the time would never commit.

**Cost.** Such a deletion reads its rows twice. If the second read fails, it returns UNAVAILABLE and says that it was saved. A repeat that comes after the history has gone gets the count as first read, and so does any deletion until format 3 is in force.

**Tests.** `TestADeletionCountsOnlyWhatHadNotExpiredAtItsOwnRevision` and `TestDeletionIsPartialOnlyIfAMatchIsLeftAtItsCommit` fail with the fix taken out. There was no script.
`TestARepeatAfterTheHistoryHasTheFirstCount` is expected to fail. The true count is known only after the commit, so the log could keep it only with a second record, which was not tried.
The simulation required the count to be the number of the record's updates, which was this bug. It now requires that number less the expired.
