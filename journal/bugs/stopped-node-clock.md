# A node whose clock stops or runs slow answers from old data

State: open, and `TestANodeThatHasJustWokenIsNotFresh` is expected to fail. It had been closed as: fixed for the Go client and the proxy, and otherwise as far as a node can tell. The rest is an [assumption](../../docs/promises.md#what-they-assume). X9.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** A node times its proofs by its own clock. If that ran a third slow, a node that was cut off answered for 7 s. After a freeze with both clocks stopped, it used its old proofs for up to 4.7 s while it caught up, although the manual said that the next probe ended that.

**Fix.** Each answer to a probe carries the log's present time. If that has advanced by more than the node's clock, the node dates its proofs back by the difference.
If it has done so for two periods of 5 s, the node shortens new proofs in proportion. The voters' clocks can only shorten a proof, so safety does not depend on them.

**What is left.** A node answers from old data between its waking and the answer to its next probe, which is a quarter of a second and a trip, or the rest of its proof if it is also cut off. So does one whose clock slows less than 15 s before it is cut off.
Until a message arrives, such a node is in exactly the state of one that was never frozen, which must answer. Only a trip to another machine for every check could tell them apart, and that is `fully_consistent`.

**The Go client and the proxy** are such another machine. They [tell the node what its clock should show](../proxy.md#a-node-whose-clock-has-stopped), and have it catch up before they use a new connection.
`TestANodeWhoseClockStoodStillIsNotBelievedUntilItHasCaughtUp` covers a gathered check, a standard one and a read, and `TestANodeWhoseClockStoodStillRefusesHTTPToo` the proxy's HTTP. A simulation has one clock, so they add the lost time to the readings that the client sends.

**Cost.** When the log's time steps forward by over 4 s, a node refuses checks until it has applied the revision of its next probe.

**Tests.** `TestANodeWhoseClockRunsSlowShortensItsProofs` and `TestANodeThatWasFrozenTrustsNoOldProofOnceItHasProbed` fail with the fix taken out. `TestANodeThatHasJustWokenTrustsItsProofButProbesPastIt` shows the rest.
They speed up the voters' clocks, which a node cannot tell from its own being slow. No real process's clock was changed, and no test steps a node's wall clock alone.
