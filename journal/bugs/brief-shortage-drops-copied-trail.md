# A brief shortage of space deleted all of a copied audit trail

State: fixed. It was a hole in [the copying of the trail](voter-swaps-drop-audit-trail.md).

**Found by** an independent tester (a model), trying to break that fix.

**How it showed.** A lone voter had been swapped, and another file left 90 MiB free for 18 s. The trail of 3.7 MB went for good, where a voter's own trail outlasts the same.

**Cause.** A voter that was short of space gave its copied pages no room at all.

**Fix.** The shortage only stops further copying. The pages go by their share of the disk, like the rest of the trail.

**Cost.** A voter that is short keeps up to a tenth of the space open to it for them.

**Test.** `TestAShortageOfSpaceKeepsACopiedTrailThatIsWithinItsShare` fails without the fix. The tester's script passes.
