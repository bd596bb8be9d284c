# Lists, and answers about existing rows, had to fit one message of 64 MiB

State: fixed. X93.

**Found by** an independent tester (a model), working on limits and large data.

**How it showed.** A list of over 62 MiB failed its checks on every node but its owners. An undo, and an import of rows that existed, failed when those rows had large contexts.

**Cause.** A list travelled in one frame. A question about many rows was answered with all their contexts in one reply.

**Fix.** The stream of lists takes frames of up to 512 MiB, which is twice the longest list, if both ends are of this release. Rows are asked about 2,048 at a time, and without contexts unless an undo needs them. Scans, pages of imports and edges, and small imports were read and are already cut by bytes. The log's entries and the copying of slots were not examined here.

**Cost.** A node that asks for a long list holds all of it, and the frame delays others on that link. A node of an earlier release still refuses it.

**Test.** `TestAnObjectWhoseContextsPassOneFrameIsServedByEveryNode` fails in all three ways without the fix. The scripts `list-over-62mib`, `undo-of-large-contexts` and `existing-rows-overflow-a-frame` pass. No list near 256 MiB was tried.
