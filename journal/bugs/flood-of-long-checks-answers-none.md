# In a flood of slightly costly checks, a node answered none

State: fixed.

Found by an independent tester (a model), working on limits.

**How it showed.** A node on two threads answered 1,500 checks a second of 1 to 2 ms each. Sent 4, 8 or 20 times that with deadlines of 1 s, it answered none, and stayed busy for up to 10 s afterwards.

**Cause.** Each check made a whole quick pass before its lane could refuse it. Those passes were 88% of a profile, and came ahead of the long passes that had been admitted. The long ones then began in order of arrival, each just before its deadline.

**Fix.** There are two rules, for each key.

- Once a lane has refused 32 checks that ran out of their first pass, and no whole first pass has been enough meanwhile, first passes get 64 steps. One in 128 is still whole, and ends that if it is enough. So does the end of the crowd.
- While over 512 long passes wait, one that has spent half of its time is refused at its turn.

| Times the top rate of about 1,500 | Answers a second, before | With the first rule, and one whole pass in 32 | As shipped |
|---|--:|--:|--:|
| 4 | 0 | | 1,895 |
| 8 | 0 | 1,664 | 1,661 and 2,310 |
| 20 | 0 | 0 | 804 and 817 |
| 8, with checks whose top rate is 480 | | 244 | 478 |

These are single runs, with the script on the node's two cores. The node was idle within 0.4 s of each flood's end.

**Ruled out.** Shortening all first passes whenever a lane is full would let one costly check in a hundred have the key's other walks refused. With the run of 32, a mixture is left as it was.

**Cost.** While passes are short, the key's checks of over 64 steps are refused, up to 127 in a row. An undecided check looks up its lane before its first pass. That was not measured.

**Not tried.** A flood in which many walks are cheap still spends a whole pass on each costly one. So does a flood of searches that run out in the batch.

**Tests.** `TestFirstPassesAreCutShortOnlyWhileAllAreInVain` and `TestACrowdOfLongPassesIsThinnedOnceHalfOfItsTimeHasGone` fail without the fix. The tester's script passes.
