# A lookup down a chain of conditional links grew as the square

State: fixed for a lookup at one snapshot. Pages at later snapshots are the open part of [X35](lookups-grow-as-the-square.md). The answers were right.

**Found by** an independent tester (a model), working on the answers to queries.

**How it showed.** With `viewer + parent->view` and a condition on each `parent`, LookupResources took 2.4 s for a chain of 1,000 folders, and 30 s for 4,000. With plain links, 4,000 took 0.17 s. `parent.all(view)` was like it.

**Cause.** The walk does not evaluate conditions, so each folder below one took a whole check, which passed through all that is above it.

**Fix.** The walk keeps the outcome of each group and folder that it passes, in an `eval.Known`, and gives that to its checks at the same snapshot. A check that comes to such a set takes the outcome and goes no farther.
A conditional outcome stands in as an unknown with the same missing names, and a failed condition as one with the same error, so the check gives what it would have given. A set that depends on its own negation is not kept, since the next check has to name the cycle.
4,000 folders now take 0.13 s, and 400,000 take 39 s, where plain links take 21 s.

**Not taken.** Evaluating conditions in the walk would help only where they hold. Missing context and `.all()` would need a second evaluator. Giving a check only the folder that the walk came from would leave the square where a folder has two parents.

**Cost.** A lookup holds up to 8 MiB more, and forgets all outcomes when that is full. It hashes the name of each group and folder once more. Any other check tests one nil pointer for each set that it visits.

**What is left.** A search of the skeleton passes these outcomes by. So plain links below a grant that lacks context are still searched for each folder, until the skeleton leaves the lookup's snapshot, about 4 s after the next revision.
That took 3 s for 4,000 folders, 5 s for 16,000 and 7 s for 64,000. Turning searches off would make lookups over large nests of groups far slower. Covers share this, and `TestASearchEndsAtTheFoldersThatACoverHasChecked` is expected to fail.

**Test.** `TestALookupDownAChainWorksInProportionToItsLength` counts the evaluator's steps on nine kinds of chain, and `TestTheChecksOfALookupEndAtTheFoldersThatItHasPassed` does so on a cell. Both fail without the fix.
The first replaces a test that counted checks, of which there are as many as before.

Each property test in `lookup` now also runs the real evaluator on every check that comes with outcomes, and compares it with the reference. `TestChecksThatEndAtWhatAWalkKnowsAgreeWithTheReference` requires that such checks were cut short with each kind of result.
It and the tests of bindings and of tangled lookups passed once with 12,000 seeds each. Together the property tests caught each of seven planted bugs: outcomes used at a later snapshot, a missing name dropped, a failure taken for no, a cycle kept as a failure,
no taken for yes, a conditional set taken for yes, and a set's relation ignored.
