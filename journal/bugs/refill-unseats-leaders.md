# Refilling a voter across large writes unseated one leader after another

State: fixed.

**Found by** `pemba chaos`, seed 12, once it [judged refusals](../chaos-availability.md).

**How it showed.** Some minutes after `large-writes`, one voter's disk was emptied. There were seven leaders in 17 s, writes paused for 5.8 s, and the cluster took 75 s to converge. Two other episodes that emptied voters were alike. Nothing was lost.

**Cause.** Each answer to a heartbeat from a follower that is behind makes Raft ask for the term of the last entry that it sent. Every fully consistent read causes a heartbeat.
The log answered by reading that whole entry from disk, on the loop that also sends the heartbeats. With entries of many MiB, the leader fell silent for seconds. This was read from the code, and no profile was taken.

**Fix.** The log remembers, for each term, the first and last entry that it has read. It forgets them when entries are overwritten or cut.

Each build had one run of `pemba chaos --seed 12 --tuples 10000`, with `large-writes` and `empty-voter` three times each, on five cores of a busy machine. The earlier build also lacked some other fixes to the voters.

| | Before | After |
|---|---|---|
| A refill converged in | 12.4, 15.3 and 13.8 s | 3.7, 4.4 and 4.4 s |
| Times that a voter asked for votes, after the first election | 20 | 0 |

**Cost.** Two numbers for each term that is read. While a new leader probes a follower, Raft still reads that follower's next entry for each heartbeat. That lasts a round trip, and caused no election here.

**Test.** `TestAnEntryIsNotReadAgainForItsTerm` fails without the fix. `TestAgreesWithRaftsOwnStorage` covers the forgetting.
