# A deletion's result was not true at its own revision

State: fixed. X8.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** The count included rows that expired between the read and the commit. A deletion said PARTIAL when another write, or an expiry, had removed the rest.

**Cause.** The result was made at the snapshot that was read, and the proposal claimed nothing about expiry, or about the match that it left.

**Fix.** A partial deletion rests on the first match that it leaves, as a precondition does.
A keyed proposal lists the expiries that fall within two minutes, and the leader takes those that its record's time has reached from the count before it stores that with the key. The first reply and every repeat are made from that one number.
Without a key the log keeps no count, and the node subtracts them itself, by the record's time. For rows that expire later, the log rejects the attempt if one has.
A partial deletion is also rejected if any write has changed a row whose expiry it lists, since that row may now last.

**Tried.** The first fix counted again after the commit, from the history. A repeat that came after the history had gone got the count as first read: on real processes with a history of 2 s, 747 and then 975.

**Considered.** A second record with the true count would be missing whenever the node died between the two. Rejecting an attempt at every expiry would never commit a deletion whose rows expire all the time.

**During an upgrade.** A leader older than 0388a78 stores the count as it was sent. So below format 3, 0388a78 sent no expiries, and a keyed deletion had the count as first read.
Such a leader is [now refused](first-release-upgrade.md), and the expiries are only in the proposal, never in the log. So they are sent at every format.
Having the log reject the attempt below format 3 also gives the true count, but brings back the deletion that never commits.

A key that was stored by a commit between the two fixes has the first one's flag in its count. No release did that, so nothing reads the flag.

**Cost.** A new version of the proposal, under format 3, with 8 bytes for each such row. Without a key, such a deletion reads its record back. If that fails, it returns UNAVAILABLE and says that it was saved.

**Tests.** `TestADeletionCountsWhatIsLiveAtItsCommit`, `TestADeletionCountsOnlyWhatHadNotExpiredAtItsOwnRevision`, `TestARepeatAfterTheHistoryHasTheFirstCount` and `TestDeletionIsPartialOnlyIfAMatchIsLeftAtItsCommit` fail with the fix taken out.
So does `TestAKeyedDeletionCountsNothingExpired`.
The simulation required the count to be the number of the record's updates, which was this bug. It now requires that number less the expired.
