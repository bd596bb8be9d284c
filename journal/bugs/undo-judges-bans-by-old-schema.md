# An undo that raced a change of schema judged bans by the old one

State: fixed.

**Found by** the [independent judge](../fault-tests.md), in one undo in each of three runs.

**How it showed.** A document lost its link to another by mistake, and a ban on it was then lifted. While the undo of the mistake ran, a new schema added an arrow along that link.
The undo put the link back, although under the schema of its commit the ban might have covered those whom the link lets in.

**Cause.** An undo noted lifted bans by the schema under which it was prepared. It decided the rest by that of its commit.

**Fix.** It stops with `ABORTED` if the two differ in their bans or arrows, and can be run again.

**Test.** `TestAnUndoStopsIfTheSchemaChangesWhatIsABanMeanwhile` fails without the fix, for a new arrow and for a new ban.
