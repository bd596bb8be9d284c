# Why a new arrow, a rewritten group and exports slowed checks

## The problem

In [the full form of `events.sh`](events.md#the-full-form-again) they made 13, 9 and 20 seconds with a p99 over 10 ms, where two are allowed. Nobody had profiled them.

A sampling profile did not help. Checks were a sixth of its samples, so long runs without one came by chance. Go's execution traces did: they give each gap between two runs of the port's loop, and what ran in it.
Tracing itself stops the thread for up to 10 ms once a second, which must be left out. All traces are of a one-thread node on a busy machine.

## What the traces showed

| Event | Cause | Change |
|---|---|---|
| Exports | A page of 10,000 rows was encoded for a peer in one step of 2 to 4.5 ms, sent in one of 2 ms, merged, and encoded for the client in one of 2 ms | A busy node cuts both kinds of page at 256 KiB, and the merge gives way |
| Exports | That left steps of 2 to 10 ms, in which the merged page was made and grown | A busy node fetches 1,500 rows at a time |
| Arrow | A cursor gave way every 64 rows. Between those it could make 50 reads, one for each slot, which took 5 to 7 ms | It gives way after each read |
| Arrow | The read of the new links, and the merges of subjects' lists, were healing. They ran for 4 to 20 ms without a look at the sockets, although no check missed them | They heal only while the node is saturated |
| Group | Following a write of 1,000 updates is one step of 1.3 ms, and several come together. Once, writing the delta held the thread for 18 ms | None |

## Figures

`events.sh half` ran on 16 of 32 quiet AMD EPYC cores, three times for each build, in turn. It had 5 million relationships, 200,000 checks and 5,000 writes a second, and seed 8411. No check failed, and no sampled answer was wrong.
The later build has the first and third rows, and twenty minutes of other changes. **It does not have the second and fourth.**

| Event | Slow seconds before | After | The worst second's p99 before, ms | After |
|---|---|---|---|---|
| The control, 4 s | 0, 1, 0 | 0, 1, 1 | 6, 12, 10 | 10, 12, 31 |
| Arrow, 10 s | 9, 6, 7 | 3, 6, 7 | 54, 23, 36 | 18, 14, 17 |
| Group, 12 s | 8, 1, 3 | 0, 1, 4 | 133, 13, 13 | 9, 11, 18 |
| Exports, 12 s | 10, 11, 10 | 7, 7, 5 | 41, 18, 18 | 21, 21, 18 |

Four exporters got 247,000 to 868,000 rows a second before, and 428,000 to 716,000 after. So any cost of the short pages is lost in that spread.

The second and fourth rows were tried only in the small form, at 50,000 checks a second, on a machine whose load reached 200. The arrow's worst second was 43, 105 and 69 ms without them, and 44, 8 and 31 with. The exports showed no difference. That is no measurement.

## What stands in the way

**The target is not met.** The control's p99 is 5 to 10 ms in most seconds, so 3 ms more makes a second slow.

- An export's page is still encoded in one step of about 1.5 ms, and its garbage brings collections of several milliseconds.
- A proxy sends exports and checks over one connection to a node. We did not trace the proxy.
- Healing's slices in idle time are not charged to its guarantee, which may explain its bursts on a node that has time to spare. We read that in the code, and did not test it.
