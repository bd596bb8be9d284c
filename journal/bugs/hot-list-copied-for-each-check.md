# A hot object whose long list changed failed most of a node's checks

State: fixed.

Found by an independent tester (a model), working on hot objects.

**How it showed.** One object had 500,000 shares, 50,000 checks a second and 50 changes a second. About 80% of all the node's checks failed.

**Cause.** Each change makes the checks wait for one read of the 8 MB list. Each of them then copied the list, and was charged for it. Those at a later revision also applied the edits to a copy of their own. Lists from peers went the same way.

**Fix.** A list of over 16 KiB is never copied for a check. The checks that wait for one get the same version of it between any two edits. A version is charged once, to the first check's key, until the last check that holds it has ended. A peer's list is copied once, out of its frame.

**Cost.** None to other checks. Each change of such a list still costs two copies of it, one to edit it and one into the cache. That was 37% of a core in the script. Applying edits as a check reads the list would end that, and was not tried.

**Test.** `TestChecksThatWaitForALongListShareEachVersionOfIt` fails without it, on the owner and on its peer. The script passes.
