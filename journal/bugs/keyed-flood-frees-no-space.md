# Writes did not resume after keyed writes had filled a voter's small disk

State: open. One cause is fixed, but the fault has shown again.

**Found by** an independent tester (a model), working on the log.

**How it showed.** On a disk of 64 MB or less, writes did not resume in four runs of five. The fifth took eight minutes.

**Cause.** Keys in memory keep the log for about seven minutes, and ticks use up a part of the reserve meanwhile. The log was then cut, but Pebble frees space by compactions, which write what they keep first.
The cut ended inside a table of 4 MiB, and less than that was left above the floor, so each compaction was cancelled. Thirteen tables that held nothing else stayed with it.

**Fix.** A voter that is short of space first excises the cut range, which drops whole tables and writes none. The cut is synced before that.

**Cost.** One more sync and a flush every 20 s while a disk is short of space. The seven minutes remain.

**Test.** `TestAFullDiskGetsBackTheSpaceOfWhatIsCut` left 57 of 64 MiB in use before the fix.

**What remains.** The tester's script passed on f8f49a8a, and failed its one run on 2b15102f. It is a race, so that need not be a regression.
On a disk of 64 MiB, free space fell steadily from 5.7 to 3.7 MiB in eleven minutes, and none came back. Writes were refused throughout, and checks were answered. A few writes got `UNAVAILABLE` at about 6.5 and 8.5 minutes.
The cause is not known, and no test in the project shows it yet. The next step is to see whether the keys ever left memory, since the log is not cut until they do.
