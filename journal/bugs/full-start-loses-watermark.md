# A voter that started on a full disk lost its watermark while it waited

State: fixed.

**Found by** an independent tester (a model), on real processes, after [full disks were made to wait](full-disk-ends-process.md).

**How it showed.** A voter was restarted at once on a full disk, beside a dead voter. Room was made 20 s later, and the log then waited for an operator.

**Cause.** The watermark was taken over only once the log was open, and Pebble writes as it opens.

**Fix.** The voter takes over and renews the watermark before it opens anything, unless another process has its folder. It compares the disk with the watermark once the log is open. A pause in between still ends the proof.

**Cost.** A voter that keeps failing to open its log, and is started again within 15 s each time, keeps its watermark. It counts as running, so it must be stopped before an override, as the manual already says.

**Tests.** `TestAStartThatWaitsForRoomKeepsTheWatermark` fails without the fix. See also `TestAWatermarkIsKeptWhileItsDiskOpensButNotThroughAPause`. The script passes.
