# The rise to format 3 had calls refused beside a node that lagged

State: fixed. Caused in the work on the fourth version, by [beginning an epoch with the rise](owed-epoch-forgotten.md), and never released.

**Found by** an independent tester (a model), working on the core.

**How it showed.** With half of a sharded cell's nodes 300 ms behind, 9 and 14 reads and lookups failed as the format rose. At 1.5 s behind, those nodes also refused 22 checks, and writes took up to 7.4 s. No answer was wrong.

**Cause.** A node refuses a peer in another epoch, and a read from that peer was not tried again. A lagging node also needed three trips for its first proof in the new epoch: a refused probe, a question about the history, and the probe again.

**Fix.** Nodes of two histories still exchange nothing. A read from a peer is repeated once if its stream breaks, and for up to 10 s while the two differ only in their history. Other holders are asked meanwhile.
A voter answers a probe from another history, and sends its own history with the answer. The node judges that as it would the answer to its question.

**Tried and dropped.** Answering the probe without the history saved one trip, and checks were still refused at 2.3 s behind. Keeping the streams open across the rise was ruled out on paper, since a node that holds lost records could then answer for the new epoch.

The first form of the fix also repeated a read whose stream could not be opened. A node that was cut off from its peers then took twice as long to serve without a skeleton, and `TestANodeThatCannotGetTheSkeletonServesWithoutIt` failed in 358 runs of 400.

**Cost.** A read waits 150 ms for a holder that really has another history, or 10 s if there is no other holder. A write through a lagging node still takes a few more trips as the epoch begins. The streams of an import are not opened again.

**Tests.** `TestAReadOutlastsTheRiseOfTheFormatBesideANodeThatLags` and `TestChecksOutlastTheRiseOfTheFormatOnANodeThatIsFarFromTheLog` fail without the fix. The second also passed with a lag of 3.9 s. `TestACallAcrossHistoriesWaitsOnlyForANodeThatMayFollow` bounds the wait.
