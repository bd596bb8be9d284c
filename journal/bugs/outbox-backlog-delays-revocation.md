# In the PostgreSQL example, a revocation waited for a whole backlog

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** One statement moved 5,000 documents. One of them was then moved to a private folder, and that change was delivered last. Ana could view the document until then.

**Cause.** A delivery may take only a document's first row, and ranked that row by its own position.

**Fix.** A first row is ranked by the newest row of its document. The query still walks the index by turn, and looks up each row's first, so it does not sort the backlog.

The first form of the fix did sort it, and delivered one row a second from a backlog of 100,000. A second tester found that (`outbox-claim-sorts-backlog`). PostgreSQL takes `IS NOT DISTINCT FROM` to pass almost no row, and so saw no gain in stopping early. With the same condition as a plain `OR`, that script delivers about 200 a second. No test holds the plan.

**Cost.** One more lookup for each claim.

**Test.** `TestADocumentsNewestChangeTakesItsEarlierOnesPastABacklog` fails without it. The tester's script passes.
