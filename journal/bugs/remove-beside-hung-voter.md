# A removal beside a hung voter stopped the log

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** One voter of three had a hung disk, and another was removed. The change could neither commit nor be withdrawn, and `pemba voter override` said that the log ran.

**Cause.** The guard counted every voter that answered pings.

**Fix.** It goes by the [one rule for who counts](../who-counts.md), and refuses a removal that leaves the best majority more impaired than it was. The override succeeds only once it has seen a commit.

**Cost.** A removal waits while a voter that it would need is slow or recovering, and is refused if that one is short of space.

**Tests.** `TestWhoCounts`, whose rows for a hung, a full, a slow and an unvouched voter failed before the fix.
