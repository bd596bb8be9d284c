# One lookup, alone on an idle node, failed as overloaded

State: fixed. Caused in the work on the fourth version, by charging long checks for their working memory.

**Found by** an independent tester (a model), working on the fixes of queries.

**How it showed.** A lookup or bulk check of 16 documents, each of which needed 150,000 groups, failed on every retry on a node of 512 MiB. 0d57b4c answered it, with memory that it did not count.

**Cause.** The call's own checks ran together and refused each other, and the caller had no way to have fewer in progress.

**Fix.** `CheckAll` tries each check that was refused memory once more, alone, and stops at the first that is refused even then.

**Cost.** On a node that really is out of memory, a call makes one more check before it fails.

**Test.** `TestTheChecksOfOneCallDoNotCrowdEachOtherOut` loses 9 of 16 items without the fix.
