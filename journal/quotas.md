# Quotas, and each key's use

## The problem

One key's bulk checks moved another's p99 from 9 to 130 ms, and no metric said whose they were.

## Choices

- **The quota is part of the access**, as in `check,rate=100`. As a field of its own before the secret, a file that was cut short after it would have made `rate=100` a valid secret.
- **It counts for each node.** A quota for the whole cluster needs nodes to tell each other their use, and would lag.
- **A large call goes into debt.** `x/time/rate` refuses for ever a call that is larger than its burst, and a call's size is known only once it has been decoded, which is the work that a refusal should spare. So one request is taken at the door, and the rest are owed.
- **Single checks are outside `concurrency`.** The proxy turns them into messages on one stream, so the same client would have been counted differently by each path.
- **The code is RESOURCE_EXHAUSTED**, since clients take UNAVAILABLE as a reason to try another node at once. `pemba import` took that code for a full disk, and would have thrown its staged parts away. It now retries.
- A key with a quota sends its writes through the ordinary handler, and with `concurrency` its bulk checks too. That keeps the counting of open calls in one place. We did not measure what it costs such a key. [One way in](one-way-in.md) has since put both on the fast paths.

## Measured

These are single, unverified runs of 8 s on a busy machine. One node had two cores and a million tuples. A quiet key sent 20,000 single checks a second, and a loud one offered a million a second in calls of 100.

| The loud key | Its checks answered a second | The quiet key's p99 | Its generator's lateness |
|---|---|---|---|
| Absent, three runs | | 5.8, 6.6, 12.2 ms | 0.5, 0.3, 4.0 ms |
| No quota | 999,000 | 7.3 | 1.8 |
| `rate=50000` | 50,400 | 39 | 8.4 |

The quota holds its rate. The last row's generator was itself starved, so that p99 shows neither a cost nor a gain. Calls of thousands of checks were not timed.

## On a quiet machine

One node had four cores and 4 million tuples, on seed 7. A quiet key sent 20,000 checks a second for 8 s, and 10,000 of each run's answers were verified. No key had a quota, and no check failed.

| The loud key (`scripts/measure/one-node.sh`) | Its checks a second | The quiet key's p99, three runs |
|---|--:|--:|
| Calls of 100 (`FLOOD=1000000:100`) | 996,000 to 1,000,000 | 2.7, 2.7, 2.7 ms |
| 64 clients with calls of 300, which fill the node (`CROWD=bulk:64`) | 480,000 to 520,000 | 3.9, 3.8, 2.6 |
| 8 clients with calls of 10,000, likewise (`CROWD=largebulk:8`) | 494,000 to 591,000 | 3.7, 2.3, 3.1 |

A quota costs the key that has it. At 200,000 checks and 2,000 writes a second on three cores, six alternating runs took 7.3 to 7.9 µs a check under a key with no quota, and 9.1 to 9.8 under one whose quota was never reached.
We did not find how that divides between its writes' slower path and the lock that each check takes.

## What the features cost the main job

Only quotas and extended ids touch a check's path. Each was timed against its parent commit, alternately, on two cores of a busy machine, at 150,000 checks a second with a sample verified.

| The node's CPU for each check, in µs | Before | After |
|---|--:|--:|
| Extended ids (c2bb645a) | 9.05, 8.68, 8.49 | 8.46, 8.61, 8.60 |
| Quotas, under a key with none (9ed49a21) | 7.10, 7.46, 6.90 | 7.32, 7.56, 6.13 |

Neither median is outside the range of the runs before, which could hide a cost of a few percent.

## The dashboard

Each of its 16 queries returned data from a real Prometheus that scraped three regions under load, and the 13 alerts evaluated without error. It has not been opened in Grafana, which we could not install.
