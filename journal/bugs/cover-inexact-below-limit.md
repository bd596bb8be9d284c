# A cover was inexact although its ban applied to far fewer than 100,000

State: fixed, but where the ban's way does not fit in memory and the subject also has over 100,000 resources. de224f49 has it.

**Found by** an independent tester (a model), working on covers.

**How it showed.** A ban took away 51,000 documents, each in a folder of its own. Or a user saw 13,000 folders and was banned from 60,000.

**Cause.** The limit counted every relationship on the way, and not the resources. And a list was not tried with under twice an allowance that had failed before.

**Fix.** `listFew` counts distinct resources, and ignores earlier tries. The way to them may take half of the memory that the cover has left.

**A second fix.** That allowance [failed covers on small nodes](wide-ban-refuses-cover.md), and a longer way was still inexact. Now the way takes what memory is to spare. If it does not fit, the cover tries the other end: it lists the resources under the subject's own parents, and decides each by a check.

**What is left.** Both ends can be too wide. An exact answer must find the resources that have one parent in each of two huge sets, and neither set can be held or walked within the cover's limits. Checking each of the subject's resources as it streams by would do, but that is a lookup, which a cover exists to avoid. The cover says that it is inexact, and never leaves out an allowed resource.

**Cost.** A ban over very many folders is followed for seconds, where it was given up at 100,000 relationships.

**Test.** `TestABanIsExactUpToItsLimitOfResources` and `TestABanOverVeryManyFoldersAndFewDocumentsIsExact` fail without the fixes. `TestABanOverVeryManyFoldersIsExactForASubjectWithManyDocuments` is the expected failure for what is left.
