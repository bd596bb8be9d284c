# One row that failed slowly cost every delivery 10 s of the outbox's lock

State: fixed for up to three such rows. It is what [another fix](outbox-deletion-blocks-moves.md) left.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** One deleted document's only node was down. With two requests a second, another document's revocation took 51 s.

**Cause.** Each delivery tried the failed row again, and the others waited with the pool's connections.

**Fix.** A row that takes over 5 s to fail rests for 30 s. That is noted before the lock is let go. Deliveries meanwhile return their token beside an error.

**Cost.** Such a row arrives up to 30 s after Pemba could have taken it. Each still holds the lock for a quarter of the time, so four or more bring the delays back.

**Test.** `TestARowThatFailsSlowlyDoesNotTakeEveryDeliverysTurn` fails without the fix. `TestManyRowsThatFailSlowlyDoNotTakeEveryDeliverysTurn` is expected to fail.
