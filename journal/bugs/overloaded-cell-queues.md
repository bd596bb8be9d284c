# An overloaded cell queues checks, and does not refuse them

State: open.

**Found by** [measurements of a cell that is short of memory](../under-the-cap.md#still-open-a-cell-without-subjects).

**How it shows.** Offered twice what it can do, a cell whose checks need other nodes answers after about a second. With deadlines of 0.3 s, it answers only about 40% of its top rate. No answer is wrong.

**Cause.** A key's lane refuses only while none of its checks ends within 100 ms, and some local read always does.

**Tried.** Nothing yet. Bounding a lane by how many checks it has lately ended would also refuse bursts that are answered today, so it must be measured on quiet cores first.

**Test.** `TestALaneWhoseQueueTakesASecondRefuses` is expected to fail.
