# Groups that join all hierarchies make denials dear

State: open. Found while measuring [overlays](../lazy-overlays.md).

**How it shows.** An import gave every group one of 1,000 shared parents and children, and a fifth of the checks failed from then on. In the test, 20 denials across 20 hierarchies take 20 steps before such an import, and 6,588 after it. No answer is wrong.

**Cause.** A label rules out a group by its level, or by the connected part or region that it lies in. Shared parents and children make one part of all, with no narrow place to cut it into regions. So each denial is a search from both ends.

**What is left to try.** No way between two other groups passes through a group that has no parents, or no subgroups. So parts could be found without those, and the labels of such groups be made to rule nothing out. Shared groups that are nested themselves would defeat that. It has not been tried.

**Test.** `TestGroupsThatJoinAllHierarchiesLeaveDenialsCheap` is expected to fail.
