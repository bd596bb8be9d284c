# An emptied voter beside a demoted one resumes only once it has the whole log

State: open. `TestAnEmptiedVoterBesideADemotedOneResumesSoonHoweverLongTheLogIs` is expected to fail.

**Found by** an independent tester (a model), who measured 14.6 s where 5 are promised. There was no script, so the cause below is that of a reproduction.

**How it shows.** One voter of three is dead and demoted. Another is emptied and started. On real processes on loopback, writes resumed after 0.2 s with 200 records in the log, and after 5.0 and 5.9 s with 4 million, for which a voter has about 700 MB on disk. The log may hold 20 million.

**Cause.** Every commit now needs the emptied voter, and Raft lets it acknowledge an entry only after all those before. The leader can start it no later than the trim, which is `log_tail` behind the head.

**What would mend it.** The leader could start it from the newest mark that a replay could use, and it could copy the earlier records afterwards, as it does the audit trail. That was designed and not built, for these reasons:

- The records between the trim and that mark are the only durable copy of writes that nodes have not saved. The voter would vote and vouch without them, so every rule on who counts would need a further state, and the search of `life` would need it too.
- Nodes take `ErrTrimmed` as a reason to give up their data, and the trail is dropped by age and by space. Both would have to respect the trim, which needs a new format.
- It would still not keep the promise under load: two minutes of the peak are over 300 MB, which few links between regions carry in 5 s.

A later look found a smaller design, which was not built either. The leader would start the voter from the newest mark that the nodes have saved, so that nothing which it skips is the only copy, and no rule on who counts would change.
It still needs the new format, and a way to read the skipped records from another voter. It would keep the promise only for a log that has been quiet for some minutes.

**Tried.** [One line](../unshipped/refill-from-the-newest-mark.patch) starts the voter from the leader's newest mark, and the test above then passes. But once both voters have been emptied in turn, neither has the records before that mark, though no node need have saved them. `TestVotersThatAreEmptiedInTurnBesideADemotedOneKeepEveryUntrimmedRecord` fails with that patch.

Two other small rules were considered. The leader cannot trim to what the nodes have saved as the refill begins, since a trim must be committed, which needs the emptied voter. It could keep a short tail for as long as a voter is demoted. But every node that was away for a moment would then have to copy all its slots, during an outage, and the tail would still be too long under load.

A faster copy would only move the size at which the promise fails. A shorter `log_tail` shortens the wait.
