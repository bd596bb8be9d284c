# Where some regions had only a voter, trimmed writes were lost with a minority

State: fixed.

**Found by** an independent tester (a model), working on membership.

**How it showed.** Of five regions, three had nodes. One node was down for longer than `log_tail`, and the other two regions were then lost. Every check was refused for good.

**Cause.** The log was trimmed behind a majority of the regions that have nodes.

**Fix.** The trim uses [the one rule for copies](../copies.md), and status says when too few regions have every slot.

**Cost.** A cluster with nodes in too few regions never trims its log. Its voters' disks fill in time, and then refuse additions before revocations.

**Test.** `TestRegionsWithOnlyAVoterCountTowardsTheMinorityThatMayBeLost` fails without the fix.
