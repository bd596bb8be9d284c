# Three voters' filled disks get no space back after a trim

State: fixed.

**Found by** an independent tester (a model), trying to break [another fix](restart-keeps-cut-log.md).

**How it showed.** Three voters' disks of 64 MiB were filled, and the log was then trimmed. Writes of 250 rows stayed refused for the three to five minutes that were watched, and status said that nothing was wrong. It showed in three runs of three, one with no idempotency key.
A lone voter recovered in 90 s. In one run, 25 s of small writes brought the space back.

**Cause.** Pebble frees what has been cut only as more is written, so a voter that was short of space freed it by itself. But refusals by size stop a disk [just above its floor](nearly-short-voter-refuses.md), where it does not count as short. A rerun showed every table still there, and no warning in the voter's log.

**Fix.** A voter frees the cut log whenever its disk lacks room for the largest proposal, and warns if it has refused one. In two runs, 44 MiB were free about 90 s after the restart.

**Cost.** Within 96 MiB of its floor, a voter makes a few more syncs and one small compaction every 20 s, and its writes wait for some of those syncs. Status still names only a voter that is below its floor.

**Test.** `TestDisksThatRestAboveTheirFloorGetTheSpaceOfATrimmedLogBack` fails without the fix.
