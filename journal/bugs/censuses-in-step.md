# Two clients' censuses fell in step, and one moved to a stray

State: fixed. It came with [another fix](census-storm.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** A balancer with the original and a stray restore restarted. With three clients, an acknowledged write was only on the stray in 7 rounds of 10.

**Cause.** A census made one connection at a time. Two had the same period, so the balancer, which deals in turn, gave one the stray 16 times.

**Fix.** A census connects in bursts of four, with random pauses between them.

**Cost.** Four times as many handshakes wait at once.

**Test.** `TestACensusDoesNotFallInStepWithAnotherClients` fails without the fix.

[Declared succession](../succession.md) has since replaced this code, and renamed its tests.
