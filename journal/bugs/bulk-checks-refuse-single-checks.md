# Two bulk checks make a node refuse single checks

State: fixed. It was never released.

**Found by** an independent tester (a model), as a regression from [the one verdict on overload](../one-verdict.md).

**How it showed.** In a cell of three nodes with one thread each, two callers sent bulk checks of 10,000 items, each one at a time. A third sent one cheap check at a time under the same key, and about 7% of those got "this node is overloaded". With four callers, 10 to 13% did. The refusals gained nothing.

**Cause.** The verdict took over 512 of a key's checks that wait for a peer, on a node with no idle processor, for a queue. But one bulk call keeps up to 512 under way on purpose, so that they share round trips, and it keeps a processor busy too.
Three calls of 250 items did the same, although the port begins those itself and does not pace them.

**Fix.** The verdict counts only checks that are alone in their call, or came on a check stream. The governor bounds bulk calls, as it did before there was a verdict.

We did not try the lane's own guard, that no check has ended within 100 ms. [Some local read always has](overloaded-cell-queues.md), so the verdict would miss a real flood.

| The tester's script | Single checks refused as overload | Median, ms | Bulk calls in 15 s |
|---|---|---|---|
| Two callers, before | 55 of 699 | 5 | 98 |
| After, while tests shared the cores | 0 of 744, 0 of 697 | 6, 5 | 94, 86 |
| Four callers, after | 0 of 713 | 8 | 92 |

With four callers, the key's memory for requests ran out, which refused three single checks and one bulk call. In a run of the build from before the verdict, it refused one of each.

**Cost.** A single check that has to wait makes two more atomic additions. That was not timed. A flood of bulk calls no longer has the key's other checks refused, or its streams left unread.

**Tests.** `TestAFewBulkChecksThatWaitAreNoOverload` and `TestAFewBulkChecksThatThePortHasBegunAreNoOverload` fail without the fix. `TestManyCallsOfOneCheckThatWaitAreAnOverload` holds the other side.
