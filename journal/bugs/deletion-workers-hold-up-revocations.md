# Many workers that drained one filter held up every write to it

State: fixed. It came with [the fix for a starved partial deletion](new-rows-starve-partial-deletion.md).

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** Beside 64 workers making partial deletions by one filter, a revocation within it took 15 s or failed, where it had taken 0.2 s.

**Cause.** The workers pick the same rows, so they lose to each other. Each then claimed the whole filter, and a write waited behind all of their reservations.

**Fix.** A loss counts towards that claim only if over half of the attempt's rows are still matches, which they are not after a rival's round.

**Cost.** A deletion with so small a limit that most of its rows come and go between two attempts never claims its filter, and can still be slow.

**Test.** `TestWorkersThatDrainOneFilterHoldUpNoRevocationInIt` fails without the fix. The tester's script passes.
