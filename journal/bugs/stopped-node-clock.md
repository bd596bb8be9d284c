# A node whose clock stops or runs slow answers from old data

State: fixed where the hardware clock runs on through a freeze. It is open where there is no such clock, or the hypervisor stops it too, and `TestANodeThatHasJustWokenIsNotFresh` is expected to fail. No fix is possible for that while a check is answered within its region. The Go client and the proxy are not affected, but for calls other than single checks behind a balancer that deals each gRPC call.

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

**The first fix** read the hardware clock every 50 ms, and had calls wait for a probe after a gain of over 3 s between two readings. It was a guess in three ways. The calls that had queued during a freeze were answered before the next reading. Several short freezes passed unseen. And a clock that kept jumping was believed only once in ten minutes.

**The rule.** The hardware clock is a third term of every proof, beside the monotonic and the wall clock. A proof notes the least that the hardware clock can have shown when its probe was sent. The node reads the clock again after a call has arrived, and uses the proof only if at most 4.8 s can have passed.
Otherwise the call waits for a probe, so a clock that merely jumped refuses nothing and fails no health check. `fresh/freeze.go`, with its threshold and its allowance of jumps, is gone.

One goroutine reads the device, and callers share a reading that has not yet begun, as they share probes. A worker of the client port takes one reading for its whole slice, once it has read all of the slice's sockets.
Unary checks have been admitted at a snapshot by then, so one whose snapshot the reading puts in doubt goes to a goroutine, and waits there. To read at admission would have taken a reading for each connection.

| The hardware clock | Effect |
|---|---|
| Is missing, stuck, wrong by any amount, or set back | None |
| Jumps ahead by over about 4 s | For a quarter of a second and a trip, checks take a trip to a majority. If the node is cut off just then, it loses the rest of its proof |
| Fails, or takes over 100 ms | Every check takes that trip, until a reading succeeds in time |

**The cost,** measured before the rule was applied. The test machine is a guest with no hardware clock, so the real device could be read only in an emulated machine, whose times mean little. The exits were counted there, and timed on the test machine.

| Part | Cost |
|---|---|
| A machine with no hardware clock | 4 ns for each slice |
| Handing a reading to the goroutine, with a device that takes no time (`BenchmarkRefresh`) | 2.4 µs, and no allocation |
| One reading of `rtc_cmos` under Linux 6.1, by QEMU's trace of 1,000 | 22 accesses to the device's ports, each of which leaves a guest |
| One exit (`cpuid`) on the test machine, while it was busy | 5.2 µs, so 115 µs for a reading. An exit that the hypervisor's process must serve takes longer |
| A whole reading under QEMU's emulation | 155 µs, against 26 with no device |

So in a virtual machine, expect about 0.1 ms more for a lone check, and about an eighth of a worker's time at full load, where a slice holds 750 µs of work. Calls that have handlers of their own, as over HTTP, share readings, and at over 8,000 a second can keep one core reading. Those are estimates: no node was timed under a real hypervisor with a hardware clock.
Whole seconds cost something too: a proof that is 3.8 s old may already need a probe, where it used to last 4.7 s. That delays checks late in a long election, and refuses none that would have got a probe's answer within 5 s.

| Other design | Why not |
|---|---|
| Read the device on the worker's own thread | It saves 2 µs, and a device that hangs would stop that worker's connections for good |
| End the proofs, as a jump of the wall clock does | A hardware clock that only jumped would refuse checks and fail health checks |
| The hypervisor's PTP clock (`ptp_kvm`, `ptp_hyperv`) | Not built. It should take one exit and has no whole seconds, but only root may open it by default, and the test machine has none. It is the thing to try if the eighth matters |

**Tests.** `TestTheFirstCallAfterAFreezeSeesARevocation`, `TestANodeWhoseHardwareClockShowsAFreezeCatchesUpBeforeItAnswers`, `TestAFrozenNodeThatIsCutOffRefuses` and `TestANodeWhoseHardwareClockHangsAsksTheVotersForEachCall` fail in every case if calls take no reading of their own.
`TestNoProofOutlastsFiveSecondsOfFreezes` covers short freezes and a slow clock, and `TestADeadlineThatHasPassedIsNeverMissed` holds the arithmetic to 2,000 random freezes and steps.

The real program also ran as a node in a QEMU guest under emulation, with the real driver, beside voters on the host. The guest was stopped for 12 s, a user was revoked meanwhile, and a check was sent just before it resumed.
179c1c54 allowed that user in 2 of 4 tries over gRPC, and in none of 4 over HTTP. With the rule, all 8 were denied.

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
| Read a clock of the host | Built, as above. It depends on the hypervisor |
| Probe before the first check of each new connection | Not built. A check that waited in an old connection is still answered, and a client that keeps no connections would pay a trip to a majority for each |
