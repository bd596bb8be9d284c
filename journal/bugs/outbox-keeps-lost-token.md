# After a restore, the PostgreSQL example handed out a lost token for good

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** Every list with the token of a later delivery was refused.

**Cause.** The example stored `client.Newer` of the last token and the new one, which keeps one token of each history.

**Fix.** Deliveries are serial, so the new token covers the earlier ones, and is stored alone.

**Cost.** None.

**Test.** `TestADeliveryLeavesNoTokenThatARestoreHasLost` fails without the fix.
