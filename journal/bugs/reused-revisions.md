# The token of a lost write allowed, once its revision had been used again

State: fixed, within the limits at the end. X2.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** Copy the directory of `pemba serve`, revoke, put the copy back and write a few times: a check with the revocation's token allowed. So it did after every voter was put back, and after `--accept-loss`.
A node that ran on meanwhile counted as fresh, and missed every new write up to its own head. A diverged disk passed if the log was trimmed at exactly its revision.

**Cause.** A token, a subscription and a disk each named only a revision.

**Fix.** A leader begins an *epoch* unless at least half of the voters have followed a leader since they started. The list of epochs is in the placement, so it is in every checkpoint and on every disk.
An epoch's 32 random bits are XORed into the cluster's name in tokens, cursors, calls to voters, pushed records and greetings between nodes. Old tokens are those of epoch zero.
A node takes a new name only from a checkpoint that a majority confirmed, and only if the epoch began after every revision that it has been told of. Otherwise it stops. A starting node compares its disk's epochs with the log's.
A backup lists the end of each epoch as it lists ancestors, so its format did not change.

The token's layout and the place of the list come from [the design that was not shipped](../epochs.md). The rest differs:

- That one kept the epochs in the node's head. A write's token is made before the head has the write, so it needed conflicts at each epoch and a special case in Watch. Here the feed holds them, and it has them before it passes on any revision.
- It checked only probes. A relay or a peer could still serve the lost history.
- It began an epoch if any one voter had restarted. Each epoch now closes the streams between nodes, so an ordinary failover must begin none.

A starting node used to keep the first name that any voter gave, which after `--accept-loss` could be the old one. It now waits for a confirmed one.
The advice to a node that is ahead of the log no longer says to empty it without asking who else has its slots.

**Cost.** 13 bytes of the placement for each cold start, for ever. A check with a lost token costs a trip to a quorum before it is refused. A Watch from a token that the node has not reached waits up to 5 s for it, and is then refused.
`pemba import --resume` of an earlier release does not find its note after a cold start, since it names the cluster by a token.

**Tests.** `TestATokenOfALostWriteIsRefused`, `TestACursorOfALostSnapshotIsRefused`, `TestATokenOfAWriteWhoseLossWasAcceptedIsRefused`, `TestNodesThatRunOnWhileTheVotersArePutBackStop` and `TestADivergedDiskAtTheTrimIsRefused` fail if no epoch is begun.
`TestServeRefusesTheTokenOfAWriteThatItsCopyLacks` runs the first case on the real program. `TestOnlyAColdStartBeginsAnEpoch`, `TestTokensOfEveryEpochOutliveARestore` and `TestAnImportResumesInALaterEpoch` guard what epochs could break.

**The second part: a copy from during an election.** A copy may hold records that were not yet committed, and that the next leader replaced. Once it was put back they were committed in the old epoch, and the tokens of their replacements passed.
The new epoch cannot begin before those records: the same disks could come from a loss of power just after they were acknowledged, and their tokens must then pass.
From format 4, a token [also names the term of its record's leader](../token-terms.md).

`TestATokenIsRefusedIfTheCopyHasAnotherRecordThatWasNeverCommitted` was expected to fail, and now passes. `TestTermSeeds` fails for 12 of its first 20 seeds if no term is begun.

A review then found that nodes still compared only epochs where the log no longer had their last record, so a node of the lost term could serve its rows. They now compare terms too.
`TestANodeOfALostTermStopsThoughTheLogIsTrimmedToItsLastRecord` and `TestANodeTakesAnEpochOnlyFromALogThatHasItsLastTerm` fail without that.

**The third part: voters that are put back with their memory.** They begin no epoch, so running nodes went on as if nothing had happened: they skipped the new records up to their own heads, and answered from a mix of both histories.
A node now holds each probe's answer to what it knew when it asked (`feed/forgotten.go`), and stops if the confirmed head is below a revision that it had been told of.
That misses a node that was away until the log had passed it. So from format 5, after 3 s with no answer, a probe also bears the mark of an earlier record, which the voter compares with its own.
The newest record would not do, since the put-back log pushes records before it is asked. A check at each new subscription was rejected too, since a relay would have passed such records on by then.
`TestANodeStopsIfTheLogForgetsRecordsInOneEpoch` fails without each half. Its voter is put back in a log that is too young for epochs, which a node cannot tell from a snapshot of memory. No real snapshot of a machine was tried.
Every probe bore the mark at first. A large record soon leaves a voter's memory, so each node would then have had it read from the disk. A token of a forgotten write can pass at such a node for as long as one probe takes.

**Not covered.**

- A snapshot of a machine that includes its memory, put back on most voters, at a node that was put back too or started later. `TestVotersThatArePutBackWithTheirMemoryGiveNoTokenTwice` is expected to fail. The voters are then in exactly the state that they were in when it was taken, in which they had to go on in their epoch. Their wall clocks may jump, but perhaps only after revisions have been used again, so an epoch at each jump would prove nothing.
- A token that a copy issued for a record which it inherited, shown to the real log over 64 elections later. [The design](../token-terms.md#what-is-left) says why.
- A loss before the format is raised. An epoch then begins with the raise, and only later revisions are told apart. Until then an earlier release must read every token, so the lost write's is the same, byte for byte, as its replacement's.

## Why no fix is possible

This is of voters and nodes that are all put back with their memory. A client shows the token of revision 100 of the present term.

1. Nothing was put back, and the token is that of the log's record 100. It must pass.
2. The token is that of a record 100 which was forgotten. It must be refused.

Every process is in the same state in both, and the two tokens are the same bytes. Only a token that named its record's contents would differ, and released clients read tokens of exactly 25 bytes, all of which are in use.
So this holds for the released form of a token, and not for every form.
An epoch at each jump of the leader's wall clock would narrow the fault to the revisions before the jump. It has not been tried: no epoch has yet begun inside a term.
