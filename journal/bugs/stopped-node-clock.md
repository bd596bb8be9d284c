# A node whose clock stops or runs slow answers from old data

State: narrowed to about 50 ms where the hardware clock runs on through a freeze. The rest is open, and `TestANodeThatHasJustWokenIsNotFresh` is expected to fail. No whole fix is possible while a check is answered within its region. The Go client and the proxy are not affected.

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

## The hardware clock

A second reader (a model) saw that the argument below holds only if every clock stops, and that voters [already read one](reused-revisions.md) which most hypervisors keep at the present.

**Fix.** A node reads the hardware clock every 50 ms. If that has gained over 3 s on the node's own since the last reading, every call waits for a probe of its own, as a fully consistent one does, until the node has a proof that was asked for after the gap.
That includes a proof whose probe was under way during the freeze. The code is in `fresh/freeze.go`, and package `proved` applies it.

The plain design, to end the proofs as a jump of the wall clock does, was not built. A hardware clock that only jumped would then refuse checks and fail health checks, on a machine where nothing else uses it.

| The hardware clock | Effect |
|---|---|
| Is missing, stuck, wrong by any amount, set back, slow to read, or never answers | None |
| Jumps ahead | For about a quarter of a second and a trip, checks take a trip to a majority. If the node is cut off just then, it loses the rest of its proof |
| Keeps jumping | That happens nine times, and then once in ten minutes. A true freeze may then go unnoticed, as before |

A check that is answered before the next reading still sees old data. To read the clock for each check would take a system call and several exits from the guest, and a device that hangs would stop all checks.

**Tests.** `TestANodeWhoseHardwareClockShowsAFreezeCatchesUpBeforeItAnswers` and `TestAFrozenNodeThatIsCutOffRefuses` fail without it. `TestOnlyTimeThatTheNodeMissedIsAFreeze` and `TestAHardwareClockThatKeepsJumpingRefusesNoCheckAndSoonDelaysNone` cover the table.
All use a mock clock. So did a run of real processes, built to read a file in place of the device: a node that was cut off allowed a revoked user for 4.1 s with no gap, and for 41 and 39 ms after gaps of 60 and 4 s. With three jumps a second, none of 2,566 checks or health checks failed, and the slowest took 71 ms.
No virtual machine was frozen, and no node has read a real device.

## Why no whole fix is possible

1. A node is fresh at noon. A check arrives a millisecond later.
2. The same node is frozen at noon, with all of its clocks, for a minute in which a revocation is acknowledged. It wakes, and the same check arrives before any other message.

Its memory, its clocks and its input are the same in both. So it must answer both or neither, and P4 forbids the second. To answer neither, it must wait, for every check, for a message that some machine which was not frozen sent after the check arrived.
Any machines may be frozen together, as the guests of one host or zone are. The only ones that a write needs to be awake are a majority of the voters, so the message must come from such a majority, which is in other regions. That is `fully_consistent`.

| Design | How it fails |
|---|---|
| Probe the log for every check | Sound. Every check then takes a trip to a majority of regions, which is over 60 ms where the service is for 10, and none is answered during an election. Callers can have this now, by `fully_consistent` |
| Ask one other process of the region for its clock, for each batch of checks | Not built. It covers one frozen machine, but not a host or a zone. Every check would wait for a second process, where the promises have the loss of a voter or a node cost others nothing |
| Hold each acknowledgement until every node has the write or its proof has lapsed | The frozen node's proof lapses by every clock but its own |
| Drop the proofs when a connection to the voter is found closed | The check can come first, a node that is also cut off is told nothing, and every voter's crash would refuse checks |
| Take the time from the caller | Built, for the Go client and the proxy. Standard gRPC and HTTP requests carry none |
| Read a clock of the host | Built, as above, for every 50 ms. It depends on the hypervisor |
| Probe before the first check of each new connection | Not built. A check that waited in an old connection is still answered, and a client that keeps no connections would pay a trip to a majority for each |
