# An empty node refused a peer's saved skeleton by chance

State: fixed. It cost only time, and only under the tests' threshold for a large graph.

**How it showed.** `TestAnEmptyNodeCopiesASavedSkeletonThatIsOlderThanTheLog` failed once, and then passed 5,000 times.

**Cause.** An empty node counts the objects of one slot, multiplies them by 4,096, and asks for a file that has at least a quarter as many. Slots depend on a random key. In one cluster of 3,700, two of the test's 96 teams fell in that slot, so the node wanted 1,024 objects and refused a whole file of 130.
Our first guess was a peer that lagged behind the new node. A test of that passed 20 times of 20.

**Fix.** The request allows for sixteen objects that are in the slot by chance.

**Test.** The case `uneven` puts two teams in that slot, and fails without the fix.
