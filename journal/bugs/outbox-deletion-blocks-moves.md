# A deletion that Pemba could not take stopped the PostgreSQL example's outbox

State: fixed. It is what [an earlier fix](outbox-wedged-by-large-delete.md) left.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** The server's key lacked `delete`, or a deleted document's only node was down. No later move then reached Pemba, though Pemba would have taken it.

**Cause.** Only three codes counted as one row's failure. Any other ended the delivery, and the next began with the same row.

**Fix.** Every failure now holds up only its own document. It is also noted in the row, and rows that have never failed go first. Otherwise a few slow failures could take all of each delivery's time.
A call to Pemba now ends after 10 s. It used to go on for a minute, long after PostgreSQL had ended its transaction.

**Cost.** The outbox has one more column and two more indexes. While all of Pemba is down, a delivery spends 10 s on each document with a new row, and on one old one.

**Test.** `TestADeletionThatFailsHoldsUpNoLaterRevocation` fails without the fix.
