# A small node could not read, export or back up rows with dense contexts

State: fixed.

**Found by** an independent tester (a model), working on limits and memory.

**How it showed.** A node of 1 GiB or less took 500 rows whose context was a list of 5,000 booleans. Every export, read without a limit and backup then failed with `RESOURCE_EXHAUSTED`, even an export in pages of 1. 0d57b4c exported them.

**Cause.** Since bf3b871 a scan was charged for a whole page as if all of its contexts were decoded, though a read decodes one row at a time and an export one reply.
Beside that, `Replica.Scan` filled its count of rows whatever their size. The count comes from the page before, so short rows followed by long ones could make a page of 250 MB.

**Fix.** A read pays for the decoded values of one row, and an export for those of one reply, which is cut at 16 MiB of them. `Replica.Scan` ends a page at 4 MiB, and a read with a limit goes on to the next. Its other callers already followed the cursor.

The tester's script passes. So does one with 6,200 empty lists to a row, which also reads with and without a limit. The process then peaked at 365 MB under `GOMEMLIMIT=512MiB`, in one run.

**Not changed.** A watch had [the same fault](dense-write-stops-watch.md), which was fixed later. The rows that a scan has in hand from each holder, up to 4 MiB each, are still charged by estimate.

**Cost.** An export's reply has fewer rows when their contexts hold over 170,000 values. A read with a limit whose rows pass 4 MiB takes turns with long reads. A page that ends early drops what other holders sent beyond it, which is fetched again. None of this was timed.

**Test.** `TestRowsWithLargeContextsAreReadAndExportedInLittleMemory`. Both of its cases fail without the fix.
