# With an even number of votes, a replaced voter counted again after one disk was lost

State: fixed, unless [both processes answer at one address](two-voters-at-one-address.md).

**Found by** an independent tester (a model), working on the log.

**How it showed.** Of three zones, C was demoted. B was cut off, and replaced under its name. A acknowledged a revocation with the new B, lost its disk, and started beside the old B.
Those two led without the revocation, and its own token allowed. Four voters, and five with one demoted, did the same.

**Cause.** The new run's claim was on only one other disk of two, or two of four. The voter that had forgotten it could be vouched for without meeting another that had it.

**Fix.** Among an even number, a survey in which any voter is not at the address that the log and the config file give it needs all four voters, or else an override (`voter/life/relocation.go`).
An epoch begins when half of the voters have restarted. [The decision](../even-votes.md) has the options, the cost, and why the search missed this.

**Tests.** Every case of `TestAReplacedVoterNeverCountsAgainAmongAnEvenNumber` failed before the fix: two to five members, with an empty or an old disk. `TestTheSearchFindsEachLossWithoutItsFix` finds the split with two votes and with four.
