# Rows that failed slowly delayed every revocation in the PostgreSQL example

State: fixed, but for [a change that has itself failed once](outbox-cancelled-row-queues-behind-failing.md). It is what [another fix](outbox-deletion-blocks-moves.md) left.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** One deleted document's only node was down. With two requests a second, another document's revocation took 51 s.

**Cause.** A delivery held the lock that all servers share while it called Pemba. Each tried the failed row again for 10 s, and the others waited with the pool's connections.

**What failed.** The first fix let such a row rest for 30 s. Each still held the lock for a quarter of the time, so four brought the delays back.
A rest that all failed rows share was rejected by argument. A revocation that had failed once would wait 40 s for each row ahead of it.

**Fix.** No lock or connection is held while a change is sent. A delivery notes in the row that it has claimed it for 15 s, and takes the newest row first. The row's key already made a second send harmless, so nothing depends on a claim being honoured.
The lock now guards only the stored token. A delivery waits for the earlier rows that others have claimed, so its token still reflects them.

The tester's case was run with more deleted documents, once each. The table has the delay of the last of 60 revocations.

| Failing rows | With the first fix | Now |
|---|---|---|
| 4 | 10 s | Under 1 s |
| 20 | Over 90 s | Under 1 s |

**Cost.** The outbox has one more column, and a row takes three commits in place of one. A row whose server crashes waits up to 15 s, where it used to be free at once. Different documents' changes no longer arrive in order.
One call of `Deliver` still tries its rows one at a time. So it may return long after its caller's change has arrived, and the rows of one large transaction are shared out only as further calls begin.

**Tests.** `TestManyRowsThatFailSlowlyDelayNoLaterRevocation` fails without the fix, and `TestARowThatFailsSlowlyDoesNotTakeEveryDeliverysTurn` without the rest. `TestADeliverysTokenReflectsAChangeThatAnotherHasTaken` guards the token.
