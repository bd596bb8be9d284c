# The rise to format 3 has calls refused beside a node that lags

State: open. Caused in this round, by [beginning an epoch with the rise](owed-epoch-forgotten.md).

**Found by** an independent tester (a model), working on the core.

**How it shows.** With half of a sharded cell's nodes 300 ms behind, 9 and 14 reads and lookups failed as the format rose. At 1.5 s behind, those nodes also refused 22 checks, and writes took up to 7.4 s. With no lag nothing was refused. No answer was wrong. It happens once in an upgrade.

**Cause.** A node refuses a peer in another epoch, and one that lags has not reached the new one. A scan is not tried again. The lagging node's calls to the voters are dropped until it has learned of the epoch, which by the code lets its proof lapse.

**Fix.** None was tried. Taking a peer whose epoch comes just before this one's would need the greeting to show that the peer holds nothing which the new epoch has replaced. Leaving the epoch out would let a lost revocation's token allow, which is worse.

**Test.** `TestAReadOutlastsTheRiseOfTheFormatBesideANodeThatLags` is expected to fail.
