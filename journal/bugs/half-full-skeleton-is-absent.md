# A skeleton that is over half full is absent while it is read again

State: open. It is what remains of [deleted objects filling the skeleton](deleted-objects-fill-skeleton.md), and holds for expired ones too.

**How it shows.** Objects come and go, and the live data stays the same. When the graph is replaced, its successor does not fit beside it, so the node has no skeleton until the read ends. Cells take turns, and no answer is wrong.

**Cause.** Numbers are never reused, so only a new graph is rid of dead objects.

**What is left to try.** Reuse the numbers of whole dead blocks. Lists, caches, hubs, labels and saved changes all hold numbers, so each would need a generation for the block, and a mistake gives a wrong answer. It has not been tried.

**Test.** `TestASkeletonThatIsOverHalfFullServesWhileItShedsDeletedObjects` is expected to fail.
