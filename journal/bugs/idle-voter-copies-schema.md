# An idle voter writes its whole schema every 10 s, until its disk is full

State: open. `TestAnIdleVoterWithALargeSchemaKeepsItsReserve` is expected to fail.

**Found by** an independent tester (a model), on real processes.

**How it shows.** With a schema of 3.5 MB, each voter of an idle cluster used 20 MB of disk a minute, which is 1.2 GB for the default `log_tail`. On disks of 150 MB all three filled to the last byte in 7 minutes, and every check was refused. Nothing is lost.

**Cause.** A mark is the state from which a replay can start, and it holds the schema's text. One is written every 10 s, even if the log has only ticks, and is kept until the log is cut. The reserve holds back writes, but not marks.

**Tried.** With [a patch](../unshipped/spare-marks-when-short.patch), a voter that is short of room writes a mark only if that is smaller than the batches since the last one, or the trim has passed that one. The test then passes, with its schema of 0.7 MB on a disk of 12 MiB. On a disk of 6 MiB it still fails.
The patch was not kept. It saves no space until writes are already refused, and it changes where the log can be cut, on which idempotency keys and erasure depend. The bug was found too late to put that through the long tests and a tester.

**What would mend it.** The log would store each schema once, and a mark would name it by its revision. That changes what is on a voter's disk, so it needs a format.
