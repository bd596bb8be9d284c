# A voter that had caught up on a long log made its region refuse checks

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** With 2 GB of log, `pemba voter add --replace` as the manual prints it. The region's node turned to the new voter, and then got no new record for 30 s: 235 checks were refused, and writes ended as "may or may not be saved".
A voter that returned after missing 1.8 GB had checks refused for 6.5 s.

**Cause.** The voter answered probes from its head, so it looked healthy. But what it pushed to nodes went on from where it had started, through the whole backlog, from its disk.

**Fix.** Once the push has gone through more than its window holds without reaching the head, it skips there. A node that lacks what was skipped reads it, as it does when it falls out of the window.
The head is taken before a read that succeeds, so the skip names no revision that the voter still withholds.

**Cost.** New records still wait behind 32 MiB of old ones.

**Test.** `TestThePumpSkipsABacklogThatTheWindowCouldNotHold` fails without the fix. The tester's script passes.
