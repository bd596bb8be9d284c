# A write that failed moved the watermark past the disk

State: fixed. Version 7 has it.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A voter whose disk was full was stopped, given room and started, within a second. Beside a dead voter, the log then waited for an operator. After a kill it resumed.

**Cause.** A failed write is hidden from Pebble, and the log asked the guard about it only after the watermark had moved. The watermark then matched no disk. That could cost the proof, and never gave a false one.

**Fix.** The guard is asked before the watermark moves, so the disk matches with or without that write.

**Cost.** None.

**Test.** `TestAWriteThatFailsLeavesTheWatermarkWithTheDisk` fails without the fix. The script passes.
