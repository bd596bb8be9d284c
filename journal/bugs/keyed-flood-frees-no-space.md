# Writes did not resume after keyed writes had filled a voter's small disk

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** On a disk of 64 MB or less, writes did not resume in four runs of five. The fifth took eight minutes.

**Cause.** Keys in memory keep the log for about seven minutes, and ticks use up a part of the reserve meanwhile. The log was then cut, but Pebble frees space by compactions, which write what they keep first.
The cut ended inside a table of 4 MiB, and less than that was left above the floor, so each compaction was cancelled. Thirteen tables that held nothing else stayed with it.

**Fix.** A voter that is short of space first excises the cut range, which drops whole tables and writes none. The cut is synced before that.

**Cost.** One more sync and a flush every 20 s while a disk is short of space. The seven minutes remain.

**Test.** `TestAFullDiskGetsBackTheSpaceOfWhatIsCut` left 57 of 64 MiB in use before the fix.
