# Checks through a large hierarchy are refused while its only home is down

State: open, for a cluster with a single copy of the data. No answer is wrong.

**Found by** a reading of the known issues.

**How it shows.** A cell that is too small for its nested groups keeps each hierarchy at one node. While that is down, checks through the hierarchy are refused.

**What was found.** It needs a cluster with one cell in one region. A second cell answers in its place, and so does another region, which `TestAnotherRegionsHomeAnswersForOneThatIsDown` now shows.

**Tried.** Reading the groups' lists when the home cannot be reached. On 60 lattices over eight nodes, with one home crashed, three runs answered 38, 40 and 38 checks, against 41, 36 and 40 without the change. Every check that had lacked its home then lacked a list, since a large hierarchy has groups on every node. It was taken out.

**Why no fix is possible, for a denial.** Take two clusters that differ in one subgroup, whose list only the dead node has: in one it leads to Ana's group, and in the other it does not. No live node can tell them apart, so neither may say "no". A second home would be a second copy, in a cell that has no room for the first in its halos.

**What could still be mended.** A member who can be reached along lists of live nodes could be allowed. A check now fails with the first list that it cannot read, and would have to go on with that list as an unknown.

**Test.** `TestAMemberIsFoundWhileTheOnlyHomeIsDown` is expected to fail.
