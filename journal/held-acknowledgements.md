# A token newer than its region: the check waits, or the acknowledgement is held

## The problem

A writer beside the leader has its token as soon as a majority has the record. The farthest region hears of the commit
75 ms later. If the application passes the token there sooner, as when it notifies another user, the check has nothing
to do but wait: no node in that region has the revision, so handing the check to a peer does not help. The benchmark
has a tenth of its checks use a token from 0 to 1 s old, and wants p99 at 10 ms for that class in every region.

Somebody must wait for light to arrive. The question is who.

## The two sides

- **The check waits** (commit 6c0312a). The write is acknowledged when its voter learns of the commit.
- **The acknowledgement is held.** The voter waits for half the difference between the leader's round trip to the farthest
  healthy voter and to itself, and about 18 ms more for nodes to apply the record. It is an estimate, and needs no messages.
  voter-failover.md says what was added to it later.

Waiting for every region to confirm was not built. It costs the way back as well, which by the table of delays puts a write
from asia-east at 300 ms before any work is done, and one slow region would slow every write.

## Measurements

`pemba local --nodes 2 --threads 2`, and `pemba bench --tuples 500000 --rate 3000 --write-rate 100 --duration 10s --warmup 4s`,
alternately, twice each. The machine's cores were shared with other work, so compare the fresh token with no token
within a column. Every run was verified. Times are in ms.

| | Waits | Waits | Held | Held (busier machine) |
|---|---|---|---|---|
| Check with no token, p99 | 5.0 | 6.7 | 4.9 | 19.7 |
| Check with a fresh token, p99 | 13.4 | 11.6 | 5.8 | 17.2 |
| The same, p99.9 | 63.8 | 40.0 | 8.6 | 36.9 |
| The same, p99 in asia-east | 46.3 | 28.1 | 7.3 | under 23.8 |
| Write from us-east, the leader's region, p50 | 83 | 85 | 180 | 190 |
| Write from asia-east, p50 | 235 | 240 | 255 | 265 |
| Write from asia-east, p99 | 260 | 255 | 265 | 300 |

Two more pairs at 10,000 checks and 500 writes a second were noisier, and agreed: held, the fresh token's p99 was within
0.2 ms of no token's; waiting, it was 5 and 8 ms above, and 39 and 49 ms in asia-east.

## The choice

The acknowledgement is held. A fresh token then costs what no token does, and waiting misses the 10 ms target however fast
the engine is. The slowest writes, which are the ones that the 300 ms target is about, pay only about 20 ms, because the
farthest region is also the last to hear.

The cost is real for writers near the leader: their writes take twice as long, 180 ms rather than 83. A caller that makes writes
one after another should put them in one request. Throughput is unchanged, since a held write is only a timer.

## What the hold also bought

With the hold there is slack in which to batch. The voter pushes records every 4 ms rather than every 2. At 2,000 writes a second
a node that held a whole copy took 0.22 cores rather than 0.25, and a follower voter 0.41 rather than 0.47 (one run each).
A single node holds nothing, so it pushes at once.
