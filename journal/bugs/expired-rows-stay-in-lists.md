# Expired relationships stay in memory until they leave the history

State: open. No fix has been built.

**Found by** the fix of [expired grants in the skeleton](expired-grants-evict-skeleton.md), which left the lists as they were.

**How it shows.** An hour after 5,000 shares have all expired, their lists take as much memory as before. So other lists may leave memory sooner than the live data calls for. No answer is wrong.

**Cause.** A base keeps an expired row for the snapshots at which it was live, and a table's lists are made from all its rows.

**What is left to try.** Lists are read only from their base's revision on, so they could leave out what had expired by then. But a merge edits the lists in memory, and keeps the result only if it has the size that the rows give. The choice of lists for memory goes by that size too, and nothing merges a shard because its rows have expired. Moving such rows to the history's files would mend all three, but changes what a base holds, on which lookups' censuses and copies of slots rely.

**Test.** `TestExpiredRelationshipsLeaveMemoryBeforeTheyLeaveTheHistory` is expected to fail.
