# A cover was inexact although its ban applied to far fewer than 100,000

State: fixed, but for a ban whose way passes about two million relationships. de224f49 has it.

**Found by** an independent tester (a model), working on covers.

**How it showed.** A ban took away 51,000 documents, each in a folder of its own. Or a user saw 13,000 folders and was banned from 60,000.

**Cause.** The limit counted every relationship on the way, and not the resources. And a list was not tried with under twice an allowance that had failed before.

**Fix.** `listBan` counts distinct resources, and ignores earlier tries. The way to them may take half of the memory that the cover has left.

**Cost.** A ban over very many folders is now followed for up to two million relationships, where it was 100,000. Past that the cover is still inexact, since the only other choice is to fail it for memory.

**Test.** `TestABanIsExactUpToItsLimitOfResources` fails without the fix, in both ways. `TestABanOverVeryManyFoldersAndFewDocumentsIsExact` is the expected failure for what is left.
