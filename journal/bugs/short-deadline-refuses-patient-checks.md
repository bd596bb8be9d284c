# A few checks with short deadlines had the patient ones refused

State: fixed. Only unreleased builds of version 8 had it.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** 2,000 callers shared a connection, and waited 50 ms each. Once one check in ten had a deadline of 30 ms, 56 to 73% of those with 3 s were refused, and the answers fell to a third.

**Cause.** The port had begun to call a queue a flood at half of the callers' timeout. It took one check's timeout for the whole connection's, and then refused every late call.

**Fix.** A wait that is a flood only by that rule refuses only the calls whose own timeouts are under four times the wait. Twice would do for the sampled check, but gRPC's timeouts differ a little from call to call. The bounds that hold for any timeout refuse all calls, as before.
Taking the longest recent timeout for the connection's was rejected: one patient caller would then leave the rest to time out.

**Result.** In the tester's program, on three crowded cores, no patient check is refused with 10% or 50% hasty ones. With 90%, which call again at once, one run refused none, and another 55%, as its queue passed the bound of 250 ms. Version 7 refused 10% there.

**Cost.** During such a flood, the port parses each call's timeout.

**Tests.** `TestOnlyTheHastyCallsOfAReadAreRefusedForTheirTimeouts` fails without the fix. `TestAQueueThatIsLongOnlyForHastyCallsSparesTheOthers` has both kinds of queue.
