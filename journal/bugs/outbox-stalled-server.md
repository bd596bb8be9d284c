# One stalled server stopped every server's deliveries in the PostgreSQL example

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** While a server was frozen inside `Deliver`, a move to a private folder never reached Pemba.

**Cause.** It held the shared lock across its call to Pemba, and PostgreSQL by default never ends an idle transaction.

**Fix.** Each delivery sets `idle_in_transaction_session_timeout` to 15 s. The row's idempotency key already made a late send harmless, and a send now ends after an hour, well within the key's life. A long deletion stores its token after each round, and so is not idle.

[A later fix](outbox-failing-row-takes-every-turn.md) took the call to Pemba out of the lock.

**Cost.** A stalled server delays deliveries by 15 s. A call to Pemba that takes longer makes its `Deliver` fail, and the next one repeats it.

**Test.** `TestAServerThatStallsInADeliveryIsGivenUp` fails without the fix.

The tester's script knows that a server is inside `Deliver` by its last statement, a `DELETE`. That now follows the call to Pemba, so the script cannot set itself up. A copy that also accepts the `SELECT` passes, and shows the bug on de224f49.
Deleting first, under a savepoint, was tried. It lost the row when the call was cancelled, since the savepoint was then not rolled back.
