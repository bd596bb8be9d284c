# A flood of writes stopped every check

State: fixed where the log is the limit, and partly where the nodes' processors are. X23.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** Three regions of two nodes, the voters on one core and the nodes on two, and 40,000 small writes offered a second. On 0d57b4c no write was saved after the first second, and every check failed.

**Cause.** A node let 64 MiB of small writes go ahead, whatever the log was committing. Probes shared their stream. A late probe moved the node to another voter, which was sent everything again, and a follower resent everything to a leader that it had not heard for half a second.

**Fix.** A door on each node (`log/feed/door.go`) keeps under way only what was delivered in the last probe's trip and 400 ms. The rest wait in a queue for each key, and are refused when that is full.
Probes have their own stream. A busy node recalls its proposals from other voters at most once in 4 s, and a follower resends only to a new term's leader. A voter counts its own limit for each key.
That changed nothing on the wire. Proposals have since moved to streams, and [a lasting flood has a smaller room](../write-door.md#on-main). The figures below are from before that.

**What failed.**

- Decaying the window by the gaps between the node's own answers. They come in bunches, so a flood looked like a string of elections. It now decays while any record arrives.
- The door alone. With the voters on a ninth of a core each, 3% to 21% of checks still failed, as nodes went from voter to voter. With fewer resends none did, but leaders were still deposed. Counting late deliveries for less ended that.
- Counting quick deliveries for no more than their weight. The window then opened so slowly that a sudden load which the log could take was partly refused.

**Results.** Runs of 15 s on a shared machine, with the load generator of 3be771b. Another key sent 1,000 checks and 20 writes a second.

| Three regions, with | Offered a second | Saved | Checks failed | The other key's writes: failed, median |
|---|---|---|---|---|
| Three nodes on two cores, and each voter on a ninth of one | 10,000 | 5,900 | None | None, 1.1 s |
| | 30,000 | 6,000 | None | None, 1.1 s |
| Six nodes on two cores, and the voters on one | 5,000 | 5,000 | None | None, 0.2 s |
| | 15,000 | 9,600 | 0.07% | None, 1.0 s |
| | 50,000 | 7,100 | 0.4% | None, 1.0 s |

In the first set-up 99% of refusals took under 130 ms.

**What is left.** In the second, the nodes' own processors are saturated, and some trail the log by seconds. The checks that failed all carried a fresh token, and timed out. Some of the flood's writes waited 9 s for their refusal, or timed out.
That wait [has since been cut](../write-door.md#why-a-floods-writes-waited-for-9-s) to about 2 s: see `TestANodeThatTrailsTheLogRefusesItsWaitingWritesSoon` and `TestRowsThatTheLogWaitsForAreWrittenWithoutGivingWay`.

**Cost.** A burst of over about 6,000 small writes of one key on one node is refused in part, where it used to wait. A sudden load takes a few round trips to open the window.
In a flood, the flood's own writes take 4 to 6 s. Under load, a second change of voter within 4 s delays the writes in flight by up to that. Each node has one more connection to its voter.

**Tests.** `TestAFloodIsRefusedAtTheDoor` and the other floods in its file failed before the fix. Each of these fails with its part taken out: `TestABusyNodeThatChangesVotersAllTheTimeSeldomResends`, `TestALeaderThatWasOnlyLateIsSentNothingAgain`,
`TestAnUrgentCallPassesAStreamThatIsFullOfOthers`, `TestOneKeysWritesOverTheLimitHaveNoOtherKeysRefused`, and the flood in `TestCostSeeds`. `pemba chaos` has the fault `write-flood`. There was no script.
