# A shared load was committed with the parts of a withdrawn secret

State: fixed.

**Found by** a reader (a model), as [a lead](../leads-on-storage.md).

**How it showed.** In a simulation, two machines shared a load under two secrets of one key. The second secret was withdrawn while the first machine's commit waited for the log. Its rows were committed.

**Cause.** An offer's secret was checked only when the offers were collected. The commit checked only its own caller's.

**Fix.** The committing node looks on its boards for the offers that have the commit's parts, and makes their secrets a need of the call. That is judged again whenever the key file changes, up to the proposal. So no client has to change.

**Cost.** To replace another machine's secret, or alter its access, during the commit fails the load.

**What is left.** A node that has missed an offer, or got it through a node of version 7, cannot judge it. The first machine normally commits through the node that showed it all the offers.

**Test.** `TestAPartIsNotCommittedOnceTheSecretThatOfferedItIsWithdrawn`.
