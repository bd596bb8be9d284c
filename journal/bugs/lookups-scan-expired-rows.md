# A lookup scans every expired relationship of its type

State: open.

Found by an independent tester (a model), working on lookups.

**How it showed.** With 3 million unrelated expired shares, a lookup that passes 1,500 groups took 1 s in place of 20 ms.

**Cause.** A long walk begins a census, which should get a quarter of the work. Its scan passes over expired rows without counting them, so one page can be the whole table.

**What is left to try.** Counting expired rows as candidates looks enough, but is wrong. Nodes sweep such rows at different times, and the point at which a census ends fixes the order of LookupResources, so two pages could repeat or miss results. A scan needs a limit on the rows that it examines, and the cursor must record that the census was given up. Both need cluster format 7. No code was tried.

**Test.** `TestALookupDoesNotReadOtherObjectsExpiredRows` is an expected failure.
