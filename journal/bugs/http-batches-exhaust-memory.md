# A lone batched lookup over HTTP failed if its reader was slow

State: fixed.

**Found by** an independent tester (a model), working on memory and limits.

**How it showed.** It ended with `RESOURCE_EXHAUSTED` after 218,000 of 400,000 ids.

**Cause.** A handler could run 256 replies ahead of its reader, whatever their size.

**Fix.** Of the replies that cost over 16 KiB, it runs at most two ahead. So a queue holds about 4 MiB at most, and two batches.

**Cost.** None was measured.

**Test.** `TestLargeRepliesWaitForTheirReader` fails without the fix.
