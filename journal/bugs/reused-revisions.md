# The token of a lost write allowed, once its revision had been used again

State: fixed for disks. For voters that are put back with their memory it is narrowed, and open for the revisions that they use before any of their clocks shows it. X2.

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

**The fourth part: their tokens.** At a node that was put back too, or started later, every forgotten token passed once its revision had been used again. There are now two rules, from format 5 (`voter/term.go`).

1. A leader whose wall clock has gone over 5 s ahead since its last batch opens the next with a new term. The machine's clock is either right as it wakes or stepped later, and one rule covers both. A term was chosen over an epoch since it closes no connection.
2. The top 14 bits of a term's number are drawn at random, and mixed with the clock, since the generator is put back too. Otherwise the next election would take the name of the first one that was forgotten.

Raft's number stays in the other 18 bits, so two leaders of one epoch still never share a name. A node that starts used to take any term within a range for the log's own. It now requires the very name.
This costs 13 bytes for each such step or outage. After 25 in a row, a leader puts the next off for an hour, so that a clock which keeps jumping cannot fill the list. A node that lags by more than four elections, or has not heard of such a term, asks a majority about its token.

`TestTokensThatVotersForgotWithTheirMemoryAreRefusedOnceTheClockIsSet` fails without the first rule, and `TestAnElectionThatIsHeldAgainGivesItsTermAnotherName` without the second. `TestOnlyALongGapAtFormat5EndsALeadersTerm` and `TestAClockThatKeepsJumpingBeginsFewTerms` bound the cost.
No real snapshot of a machine was tried. The first test takes a running cluster for one that has just been put back, and signs the tokens that it would have given next.

**The fifth part: a real snapshot.** `pemba serve` was run on Linux 6.1 in QEMU 7.2, under emulation, with no time service. Each run took a snapshot, revoked 20 grants, waited 10 s, put the snapshot back, wrote 40 times and showed the revocations' tokens.
The system's clocks went back with the memory, but the hardware clock stayed at the present, and any user may read it. So a voter now reads it every 50 ms, and a gap in it begins a term too (`voter/term.go`). That needs no change of format.

| Program | Forgotten tokens that passed | Sound tokens that were refused |
|---|---|---|
| Before, with a clock source that goes back (`hpet`) | 60 of 60 | 0 |
| Before, with the default one, which this emulator keeps at the present | 0 of 60 | 0 |
| Now, with `hpet` | 0 of 120 | 0 |

`TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap` fails without this. No other hypervisor was tried, and no cluster of several machines.

**Not covered.**

- The revisions that voters which were put back with their memory use before one of the leader's clocks shows a gap, or another is elected. That is about 50 ms with a hardware clock that stays at the present. Without one, a time service that only slews never shows it, and no clock shows a snapshot that is under 5 s old. One pair of terms in 16,383 also has one name by chance. `TestATokenThatVotersForgotWithTheirMemoryIsRefusedThoughTheClockGoesOnFromThen` and `TestVotersThatArePutBackWithTheirMemoryGiveNoTokenTwice` are expected to fail.
- A token that a copy issued for a record which it inherited, shown to the real log over 64 elections later. [The design](../token-terms.md#what-is-left) says why.
- A loss before the format is raised. An epoch then begins with the raise, and only later revisions are told apart. Until then an earlier release must read every token, so the lost write's is the same, byte for byte, as its replacement's.

## The attempt at the rest, and why it fails

This is of voters and nodes that are all put back with their memory and their clocks. A client shows the token of revision 100 of the present term.

1. Nothing was put back, and the token is that of the log's record 100. It must pass.
2. The token is that of a record 100 which was forgotten. It must be refused.

Every process is in the same state in both, so only a token that named its record's contents could tell them apart. Its size is no obstacle, as we had thought: a hash could take the place of the term's name.
The obstacle is the node's side. A snapshot can be taken before any batch, and no token expires, so a node must know for ever which of a batch's possible tokens is right.
No hash of the whole log can stand for that. Someone who had the keys could try the candidates for the first batch, then those for the second, and so read the whole history out of what the node keeps. So what it keeps grows with every batch.
At 4 bytes a batch and 100 batches a second, that is 13 GB a year on every node and voter and in every backup, and a read of the disk for a check with an old token. Released clients would also join every two tokens, since their names would differ, and keep only 24.
So a sound fix needs either that, or tokens that expire. A second reader (a model) noted that only the voters would need to keep those bytes.

The first was built, in the commit "voter: name each batch's tokens by its contents", and taken out by "voter: name tokens by their term again". Each batch of proposals began a term that was named by their checksum, which released clients can read.
On the machine above it refused all of 60 forgotten tokens. But with one client writing to `pemba serve` for 75 s, in one run of each on a busy machine:

| | Writes | Processor time for a write, first and last 15 s | A backup of its 100 relationships |
|---|---|---|---|
| As shipped | 25,993 | 1.4 and 1.8 ms | 5 KB |
| A name for each batch | 18,877 | 2.2 and 5.4 ms | 609 KB |

The rising time could be mended with another list, and the growth could not: by the argument above, any sound design fills any disk in the end, however few relationships there are.
It also ends no wrong answer for a client that keeps its newest token. `client.Newer` [drops a forgotten write's token](newer-drops-lost-token.md) once it has 24 later names, which would then be 24 writes. With one name for many batches, it drops it at once.
The writes themselves are lost in any design, since every disk that had them has been put back.

| Other signs | Why they were left out |
|---|---|
| A token or a node is ahead of the log | Not built. It shows only while the log is behind, and so narrows the fault as the clock does, without ending it. A node would have to ask a majority about every token that it waits for |
| All of the leader's connections have broken | Not built. `pemba serve` has none, and voters that were put back together keep theirs. If they break for long, an election or the gap begins a term |
| The hypervisor says that the machine was put back (VM Generation ID) | The machine above was given that device. Its kernel, Debian's for clouds, has no driver for it, and Linux's driver only reseeds the random numbers. The newer VMClock device does tell programs, but neither that kernel nor the shipped systemd unit shows it |
