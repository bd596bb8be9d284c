# Status did not show a voter that waited at a new address

State: fixed. The wait came with [the rule for even votes](../even-votes.md), and no release had it.

**Found by** an independent tester (a model), trying to break that rule.

**How it showed.** A lost voter was started at a new address, and waited for an override. Status went on asking the old address, and advised reconnecting that.

**Cause.** In an outage, status took the members from a voter only if its revision had risen. The first report used that up.

**Fix.** It takes them at the same revision too.

**Cost.** None.

**Test.** `TestAVoterThatWaitsAtANewAddressShows` failed before the fix.
