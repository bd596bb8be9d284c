# A cancelled delivery left an outbox row claimed by nobody

State: fixed. It came with [another fix](outbox-failing-row-takes-every-turn.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** One server's callers gave up within 20 ms. Another's deliveries then waited 15 s again and again.

**Cause.** The claim ran under the caller's context. PostgreSQL committed it, and the driver returned the context's error.

**Fix.** Once a claim has a connection, it runs to its end. The try then fails at once, and frees the row.

**Cost.** A cancelled delivery returns two statements later. A claim whose connection breaks still holds its row for 15 s.

**Test.** `TestADeliveryThatIsCancelledAsItClaimsARowLeavesThatFree` fails without the fix.
