# A cluster that restarts soon after a change of schema refuses checks for minutes

State: open.

Found by cutting the power of five regions [on real machines](../peak-on-real-machines.md#power-cuts-after-a-change-of-schema), with 200 million tuples.

**How it showed.** Every check failed after the restart, and nodes were healthy only after 95 to 143 s. No answer was wrong, and no write was lost.

**Cause.** A saved skeleton is thrown away if the schema has changed since. No node had saved one that it could use in the four minutes after the change, and we do not know why. A node that is building its skeleton takes no check stream, even if no other node does.

**What would fix it.** Extend a saved skeleton to the new schema, as a running node does.
