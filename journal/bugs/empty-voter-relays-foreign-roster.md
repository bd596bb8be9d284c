# An empty voter passed another cluster's members on, and a write was lost

State: fixed. The last release has it too.

**Found by** an independent tester (a model), working on the voters, in two ways.

**How it showed.** An empty voter heard from a voter of a past cluster, whose members had changed. The whole running log then took those members for its own, and the empty voter never recovered.
In the second way, empty voters learned the members from a survivor that was then emptied too, and founded a new log. It never took note of a later swap, the removed voter vouched for a restart, and one lost disk cost a revocation.

**Cause.** A roster gave way only to one with a higher index, and did not say whose log that index counted.

**Fix.** A roster that is heard bears its cluster's name. A voter takes none of another cluster, and gives one up once it knows better. Until it has a name it believes the cluster of most who answer, above all those that its config lists.
Only that cluster's voters are its witnesses, and if it changes its mind it must be vouched for again.

**Cost.** None was found. An empty voter of an earlier release still passes on what it hears without a name.

**Tests.** `TestAnEmptyVoterPassesOnNoMembersOfAnotherCluster`, `TestAnEmptyVoterRefillsBesideAVoterOfAPastCluster` and `TestALogThatIsFoundedForgetsTheMembersOfAPastOne` fail without the fix. Both of the tester's scripts pass.
