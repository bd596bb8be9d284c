# Allowing a wildcard slowed the lookup of an intersection

State: fixed.

**Found by** an independent tester (a model), using Pemba as an application would.

**How it showed.** `viewer & firm->member` walked 200,000 files for 5 results if `viewer` allowed `user:*`, though none was stored. Covers did the same.

**Cause.** The walk chose its operand from the schema alone.

**Fix.** It counts the stored wildcards, up to 1,024, at the first page's snapshot. So every node still plans the same walk. That is a new order of results, which begins with format 4.

**Cost.** One read for each such relation in an intersection.

**Test.** `TestAnIntersectionIsWalkedByTheWildcardsThatAreStored`, and `TestAnIntersectionIsListedByTheWildcardsThatAreStored` for covers.
