# Telling a queue from jitter

*The rule for late echoes was replaced: see [refill-stalls.md](refill-stalls.md).*

## The problem, and how we knew

[Between virtual machines](large-size.md#two-large-nodes-on-real-machines), a refill beside checks ran at 21 MB a second, which is 15 hours for 30 billion relationships. `pace.Link` cut its rate by 40% for each echo that was 3 ms late, and raised it by 4% for each other one.
So the rate falls once about one echo in 14 is late. That network's round trips had a median of 2.0 ms and a p99 of 7.8. With such delays on the simulated wire, a link used 8% of 100 MiB a second.

## The options

All that were built ran on the simulated wire of `TestALinkFillsAWireOfAnySpeedWithoutALongQueue`. Its bound is that 98% of frames queue for at most 8 ms, and we kept that.

| Option | Verdict |
|---|---|
| Compare echoes with those of a time when the link sends nothing | Not built. The copy must pause to learn that, and jitter changes with the load |
| Cut once echoes in a row add up to 12, 16, 20 or 25 ms late | Built, and removed in the next commit. Each echo waits for the last, so the verdict comes later as the queue grows. With no jitter, frames queued for up to 10 ms at the first two figures, and 30 or more at the others. [Two late echoes in a row](governor.md) had lost in the same way |
| **Begin up to eight echoes 1 ms apart, and judge the shortest** | Chosen. A queue delays them all, and jitter seldom does. The first prompt reply ends the round, so a quiet network still gets one echo |

The window alone broke the bound too, in two ways.

- The verdict comes up to 7 ms later, so a new link that grew by half in each round overshot further. Frames queued for up to 13 ms. It now grows by 15%, which takes 0.3 s to reach 100 MiB a second.
- The shortest echo sees the queue between two frames, when it is lowest. On slow wires frames queued for 8 to 13 ms, so an echo is now late after 2 ms in place of 3. With 1.5 ms, the link used as little as 54% of a wire with that network's jitter.

A cut is now 30% in place of 40%, which uses about 5% more of the wire for the same queue.

## On the simulated wire

These are 30 wires from 4 to 107 MiB a second, for five seconds each. Each cell has the median, and then the worst.

| An echo's extra delay | Share of the wire used, before | After | Frames' wait at p98, before, ms | After |
|---|---|---|---|---|
| None | 0.81, 0.77 | 0.84, 0.82 | 4.7, 14.6 | 5.0, 11.3 |
| A stall of 5 ms in every 13 | 0.15, 0.04 | 0.83, 0.80 | 0.8, 66 | 4.1, 4.7 |
| Random, as between those machines | 0.15, 0.03 | 0.81, 0.70 | 1.8, 29 | 3.3, 4.0 |
| Even, from 0 to 6 ms | Not run | 0.64, 0.40 | Not run | 2.4, 3.4 |
| Even, from 0 to 8 ms | Not run | **0.31, 0.04** | Not run | 0, 7.3 |

With no jitter, two wires under 5 MiB a second pass 8 ms, where one of 5 MiB did. A frame alone takes over 3 ms on those.

## On real processes

Two one-thread nodes held 4 million relationships each, and one was emptied while the other took 5,000 checks a second. They ran under `pemba local --carry-all`, and the order `slow` held the sender's bytes for 5 ms in every 13.
The two builds ran in turn. They had four cores of a machine whose load was 95 to 205, so the processors added jitter of their own.

| Link | Seconds until warm, before | After | The checks' p99 in that minute, before, ms | After |
|---|---|---|---|---|
| With the stalls | 52.0, 56.2, 50.8 | 36.7, 30.6, 7.0 | 10.3, 8.9, 7.2 | 11.6, 9.8, 6.7 |
| Without | 12.7, 29.4, 20.2 | 6.8, 7.9, 6.2 | 6.6, 7.8, 6.7 | 7.5, 7.8, 5.3 |

No check failed, and their answers were not verified. The two slow runs after the change came when the machine's load was highest. We take it that the processors then lengthened the stalls, and did not prove that.
The checks did not cross the slowed link, so only the simulated wire shows that a link still yields.

## What is left

- **It has not run between real machines.** The simulated jitter is drawn anew for each echo, and a real network's may last longer.
- A link still takes a stall of over about 9 ms for a queue. That is meant, since [small machines stall when a copy is too fast](gentle-copying.md). It no longer yields to shorter stalls, even if the copy causes them.
- Jitter that delays three echoes in four by over 2 ms still slows a copy.
