# A wide region bore with a slow voter, because that had excused its relays

State: fixed.

**Found by** a developer (a model), who tried [the excuse for late relays](tree-collapses-onto-voter.md) in simulation, with five voters and a region of 48 nodes.

**How it showed.** The voter's links to the 16 relays slowed, and its links to their children did not. With a delay that rose to 3 s, a relay's slowest write took 5.3 s, against 1.1 s without the excuse. With a narrow link, a write was refused. A voter that was slow to all nodes showed no difference.

**Cause.** The children turned to the voter, which then excused 2 s. One number excused both the relays and the voter, so the relays did not leave it, race it or hedge.

**Fix.** A probe's reply has a further number, which excuses only relays. The slowest write takes 1.1 s again.
It first had the sixth place, which a reply that disowns a record uses. CI caught that, and it now has the seventh.

**Cost.** A node of an earlier release ignores that number, so it has no excuse for its relays until it is upgraded. The run on 128 nodes was not repeated. Its lone voter had no rival, so the excuse of the voter itself can have done little there.

**Test.** Two cases of `TestAWideRegionLeavesASlowVoter` failed without the fix.
