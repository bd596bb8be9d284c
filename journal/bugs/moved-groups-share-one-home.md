# Moving subgroups between hierarchies gave them all one home, for good

State: fixed.

Found by an independent tester (a model), working on wide cells.

**How it showed.** Teams moved between 50 hierarchies, which were never connected. One node became the home of all, its halo did not fit, and checks became ten times as slow. Restarting the nodes one at a time did not help.

**Cause.** A label is the least hash that has reached a group, and never rose. A team took its old label along.

**Fix.** The cell makes its labels afresh, in [generations](../home-generations.md). A node begins one once labels have changed and its halo does not fit.

**Cost.** See that page. Moves still join homes until the next generation.

**Test.** `TestHierarchiesThatWereJoinedForAWhileGetTheirOwnHomesBack`.
