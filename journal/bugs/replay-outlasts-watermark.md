# A voter's replay outlasted its watermark

State: fixed.

**Found by** an independent tester (a model), on real processes. The pause was found by reading.

**How it showed.** After 1.6 million keyed writes, a voter that restarted beside a dead one took over 5 s to resume. If it had been down for 11 s, the log waited for an operator.
Apart from that, one pause of 15 s or one step of the clock ended a voter's watermark for the life of its process, and only a line in its log said so.

**Cause.** Memory kept up to a day's keys, which the index on disk had too, and a start rebuilt them from the log. The watermark was looked at only afterwards, so the replay counted as time for which the process was gone.

**Fix.** [A start that does not grow](../bounded-restart.md) has the design and the figures.

- The watermark is taken over and renewed [before anything is opened](full-start-loses-watermark.md).
- Memory keeps a key only while some voter's index may have missed it, which is about two minutes.
- A dropped watermark comes back once a majority has confirmed a leader. Its file is made again if it was removed, as another voter's start does to the file of one that is paused.
- Status names each voter that has no watermark, and says why.
- After a mismatch, the log refuses any promise until a new note has recorded the doubt. A review had asked for that. The write with which Raft starts could overtake that note on a voter that needs no witness, and now carries it.

**Cost.** The first start after the upgrade still replays what version 7 had in memory, but keeps its watermark meanwhile.

**Tests.** `TestASlowStartKeepsTheWatermark`, `TestAStartReadsOnlyTheLastMinutesOfTheLog`, `TestAKeyIsKeptJustWhileAnIndexMayHaveMissedIt`, `TestAVoterRegainsItsWatermarkOnlyFromALeader`, `TestMemoryThatWasRemovedIsMadeAgain`, `TestAVoterWithNoWatermarkIsNamed` and `TestADiskThatIsNotTheLatestPromisesNothingBeforeItHasNotedThat`.
