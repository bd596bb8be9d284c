# Refilling over a link that stalls

## The problem, and how we knew

Between virtual machines, [an emptied node took 195 s](where-the-time-goes.md) to copy 3 GB beside the load, and its region had one copy meanwhile. Those machines carry 176 MB/s. The aim was 60% of that.

This kernel has no `netem`, and the lab's proxy gives each connection its own turn, so an echo there never waits behind a copy. So we wrote `tools/tunnel`. It is one queue in each direction, which pauses for about 1 ms in every 5, and stalls for 10 to 30 ms four times a second.
Over it, with `scripts/measure/refill-link.sh`, the starting build copied 27 MB/s where a plain copy got 196.

Most of that was the link's rule. Each late round of echoes cut the rate by 30%, and each prompt one raised it by 4%. A stall makes a round late, so about ten stalls a second took the rate to its floor, whatever the wire could carry.

## The rule now

1. When a round is late, the link **holds back** until one is prompt. That bounds the queue, whatever the rate is.
2. It slows only if the late echoes **came back as far apart as they were sent**. Data behind a full wire keeps them apart, and a stall lets them go together.
3. It then slows by at most a tenth, and not below the best rate that was **proved** in the last second. A prompt echo proves that all before it has passed.
4. Lateness that lasts through five rounds of a hold is not the link's own, so up to 16 ms of it is allowed for. A saturated peer causes that.
5. If stalls take over 15% of two half-seconds, the link goes quiet for a moment. It halves its rate only if they cease. [Small machines stall because of a copy](gentle-copying.md), and only an experiment tells that from a noisy host.

## On the simulated wire

These are shares of the wire, over 20 s at 50, 100 and 176 MiB/s. The new rule's are from before the changes in the last five rows of the next table. Echoes have the jitter of those machines, except in the first and the fourth row.

| Echoes also meet | Before, % | After, % |
|---|---|---|
| Nothing | 85, 86, 86 | 98, 98, 98 |
| 5 stalls a second, of 10 to 30 ms | 67, 73, 69 | 86, 87, 86 |
| 15 such stalls a second | 6, 3, 2 | 74, 75, 78 |
| A stall of 30 ms in every 100 | 5, 2, 1 | 80, 76, 76 |
| 2 stalls a second, of 20 to 120 ms | 77, 79, 76 | 79, 80, 76 |
| A round trip of 80 ms | 72, 71, 71, with queues over 100 ms | 72, 70, 68, with 44 |

With the new rule, frames queued for at most 4.3 ms at p98 in the other rows. Where over 4 MB/s *causes* stalls, the old rule caused one in 148 of 200 periods, and the final rule in 73.

## What failed

| Idea | What happened |
|---|---|
| Return to the proved rate after every late round | A proved rate includes the holds. On crowded cores a third of the rounds were late, so the rate hardly grew: 11 MB/s of 37 |
| Measure the stalls without a copy once in 10 s | One unlucky half-second then halved the rate again and again. One wire in eight used 15% |
| Count the whole wait for a prompt echo as a stall | On a slow wire the link's own queue passed for one, and it slowed itself to 69% |
| Count only the first reply's lateness | It missed stalls that begin within a round, so the copy went on causing them. It now counts the longest silence |
| Let senders go on together after a hold | Eight of them queued for 14.5 ms on a wire of 8 MiB/s. Real processes showed it, and the simulation had only one sender. They are now spaced again: 2.7 to 5.2 ms |
| Allow for any lateness that outlasts a hold | Another sender's queue of 100 ms left the whole allowance behind, and checks had a p99 of 10 to 25 ms for five seconds. Now only lateness within the allowance is learned |
| Shrink the allowance at each queue instead | Beside a saturated peer the link then used 5 to 30% of the wire, in place of 50% |
| Raise the ceiling by 7% in each half-second | One wrong verdict at a low rate left a fast wire at 3% for 20 s. The rise now quickens, and that case gets 26% |
| A gentler cut than to the proved rate | Kept, at a tenth. It gains up to 6 points where processors are crowded, and nothing elsewhere |

## Keeping the wire busy

Each of a receiver's four streams took its slots, and then synced, verified and loaded them, while it received nothing. All four did so at the same time, and that part takes the receiver more time than receiving does.
Now twice as many workers share the streams, and one that has its last frame gives its stream up. They take their slots from one queue, in pieces that shrink towards the end. We did not time this change by itself.

## On real processes

Two nodes of four cores each held 50 million relationships, with 100,000 checks and 20,000 writes a second throughout, on 32 quiet cores. The source's checks crossed the same link. The builds ran side by side, and both had the guaranteed share of the cores.
The new one lacked the changes in the last five rows of the table above, which have run only on the simulated wire and on crowded cores. The rates are of what was on the disk at the end, from the process's start.

| Run | A plain copy, before and after, MB/s | Before | After | The checks' p99, before and after, ms |
|---|---|---|---|---|
| 1 | 176, 173 | 40 MB/s, unfinished after 38 s | **118 MB/s, or 68%.** Warm after 16.0 s | 34, 34 |
| 2 | 140, 178 | 29, unfinished | **130, or 73%.** Warm after 15.5 s | 33, 33 |
| 3, on a host that withheld four cores | 102, 172 | 3, unfinished | **54, or 31%.** Unfinished | 34, 37 |

No check failed, and the answers were not verified. The tail is the link's stalls. The plain copies ran for 1.5 s a file before the load began, and did not write to a disk.

On a link of 8 MB/s with no jitter, on four crowded cores, the first version of the rule left the checks' p99 at 20 to 30 ms in many seconds, where the old one had about 10. That led to the fifth and sixth rows of the table above.
With the skeleton's unpaced pages imitated, the simulated wire now queues for 2 ms at the median and 6 at p99, where the old rule had 1 and 5. It copies at 75% of that wire, in place of 53%.

## What stands in the way

- **The source's processors.** An export takes a core for each 100 MB/s, since it writes each segment again with the delta merged in. In the third run the source used 2.5 of its four cores, and we do not know whether those or the link's rule held it back. Sending bases as they lie, with the delta beside them, would remove most of that.
- **Reading a skeleton from the cell is not paced.** It asks for pages of 128 KiB, four at a time. On a link of 8 MB/s, checks took 90 ms for as long as that lasted, in both builds. That is 2 s for a large skeleton, which is only sampled and then copied, and over 20 s for one of 940,000 objects.
- On crowded cores the rate takes about 6 s to grow from 2 MB/s to 40.
