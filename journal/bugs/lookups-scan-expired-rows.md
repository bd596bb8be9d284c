# A lookup scans every expired relationship of its type

State: fixed.

Found by an independent tester (a model), working on lookups.

**How it showed.** With 3 million unrelated expired shares, a lookup that passes 1,500 groups took 1 s in place of 20 ms.

**Cause.** A long walk begins a census, which should get a quarter of the work. Its scan passes over expired rows without counting them, so one page can be the whole table.

**Fix.** Expired rows fill the census's pages like any others, so it gets its quarter and no more. From cluster format 7 on, a cursor of LookupResources records where the census took over. [The design's entry](../census-and-expired-rows.md) has the reasons.

**Cost.** Two lookups at one snapshot may list resources in different orders, if their nodes keep different expired rows. Until the upgrade has ended, LookupResources is as slow as before.

**Tests.** `TestALookupDoesNotReadOtherObjectsExpiredRows` was an expected failure. `TestPagesFromNodesThatKeepDifferentExpiredRowsListEachIDOnce` covers the cursors.
