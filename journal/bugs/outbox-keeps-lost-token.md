# After a restore, the PostgreSQL example handed out a lost token for good

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** Every list with the token of a later delivery was refused.

**Cause.** The example stored `client.Newer` of the last token and the new one, which keeps one token of each history.

**Fix.** When the two have no order, a check has a node judge them. Its token is stored, or the new one alone if the last was lost.

**What failed.** The first fix stored the new token alone, since deliveries are serial. A second tester pointed out that a repeated change gets its first token, which may be older than the last. `TestARepeatedChangeDoesNotSetTheTokenBack` shows that.

**Cost.** One check after each change of the log's leader.

**Test.** `TestADeliveryLeavesNoTokenThatARestoreHasLost` fails without the fix.
