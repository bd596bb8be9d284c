# Writes did not resume after keyed writes had filled a voter's small disk

State: fixed. It had two causes.

**Found by** an independent tester (a model), working on the log.

**How it showed.** On a disk of 64 MB or less, writes did not resume in four runs of five. The fifth took eight minutes.

**Cause.** Keys in memory keep the log for about seven minutes, and ticks use up a part of the reserve meanwhile. The log was then cut, but Pebble frees space by compactions, which write what they keep first.
The cut ended inside a table of 4 MiB, and less than that was left above the floor, so each compaction was cancelled. Thirteen tables that held nothing else stayed with it.

**Fix.** A voter that is short of space first excises the cut range, which drops whole tables and writes none. The cut is synced before that.

**Cost.** One more sync and a flush every 20 s while a disk is short of space. The seven minutes remain.

**Test.** `TestAFullDiskGetsBackTheSpaceOfWhatIsCut` left 57 of 64 MiB in use before the fix.

## The second cause

**How it showed.** The tester's script still failed at times: free space fell for eleven minutes, and none came back. It failed all three runs in which the disk filled within 10 s of the voter's start, and passed all eleven in which that took longer.

**Cause.** The log can be cut only at a mark, which is written every 10 s or 64 MiB. Keys leave memory once a tenth of the disk has been logged *since the key*. A failed voter's oldest key had revision 5081, and its marks had 1 and 5081.
So a few keys from the flood's end had almost no log after them, and would stay for a day, but kept the whole flood, since a restart must read them again from the mark before.
The guess that a flush lacked room was wrong, and the runs that passed had a few `UNAVAILABLE` writes too.

**Fix.** A key is charged with the log since the mark before it. The count also no longer starts again while there are no keys, which would hide a flood without keys that one keyed write follows.

**Cost.** Keys may go from memory to the index on disk up to 10 s of log sooner.

**Test.** `TestAKeyIsKeptJustWhileAnIndexMayHaveMissedIt` fails without the fix. The script then passed five runs of five, two of which filled the disk within 10 s.
