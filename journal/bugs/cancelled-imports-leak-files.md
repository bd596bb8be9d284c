# Cancelled imports kept their files open for 30 minutes

State: fixed. X102.

**Found by** an independent tester (a model), working on limits.

**How it showed.** Clients that hung up while a far region was storing its share left that share open. A node with 256 descriptors soon stopped.

**Cause.** Shares were removed only from nodes whose receipts had arrived, and nothing bounded their number.

**Fix.** They are removed from every node that was sent an order. A node remembers a removal for five minutes, since it may overtake the share. Shares may take a quarter of the limit on open files, and more are refused; that covers those whose coordinator died, and the parts of loads that were given up.

**Cost.** An import that fails may wait up to 3 s for a node that is down.

**Tests.** `TestACancelledImportLeavesNoShare` and `TestAShareThatArrivesAfterItsUnstagingIsNotKept` fail without the fix. The bound on files has no test.

The script passes.
