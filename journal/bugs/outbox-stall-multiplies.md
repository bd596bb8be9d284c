# A frozen server held up the PostgreSQL example's outbox for minutes

State: fixed. It is what [an earlier fix](outbox-stalled-server.md) left.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** A server froze with 16 requests in `Deliver`. Another server's revocation arrived after 210 s.

**Cause.** PostgreSQL handed the lock to each of the frozen server's waiting sessions in turn, and each kept it for 15 s.

**Fix.** A wait for the lock ends after 3 s, and the server asks again. A frozen one does not, so it has nobody in the queue by the time its first turn ends.

**Cost.** A delivery that has waited 3 s loses its place in the queue.

**Test.** `TestADeliveryThatWaitsBehindAStalledOneDoesNotInheritItsTurn` fails without the fix.
