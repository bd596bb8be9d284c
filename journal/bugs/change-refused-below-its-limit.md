# A change was refused for half as many groups as its limit allows

State: fixed.

**Found by** an independent tester (a model), working on the limits.

**How it showed.** A document was shared with 5,000 groups, each with a context of 1 KB. A change that required `viewer` got `RESOURCE_EXHAUSTED`, though the limit is 10,000.

**Cause.** The groups were read as one page, which is also cut at 4 MiB, and any cut was taken for too many groups.

**Fix.** The reader goes on from the page's cursor, and pays for each page first.

**Cost.** A long list takes a few round trips in place of one.

**Test.** `TestARequiredPermissionPassesGroupsWhoseContextsFillSeveralPages` fails without the fix.
