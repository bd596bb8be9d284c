# In the PostgreSQL example, a revocation waited for a whole backlog

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** One statement moved 5,000 documents. One of them was then moved to a private folder, and that change was delivered last. Ana could view the document until then.

**Cause.** A delivery may take only a document's first row, and ranked that row by its own position.

**Fix.** A first row is ranked by the newest row of its document. The query still walks the index by turn, and looks up each row's first, so it does not sort the backlog.

**Cost.** One more lookup for each claim.

**Test.** `TestADocumentsNewestChangeTakesItsEarlierOnesPastABacklog` fails without it. The tester's script passes.
