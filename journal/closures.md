# Closures that neither block checks nor collapse

Large hierarchies of groups are answered from closures (`check/nest`). At 2 million checks/s and 20,000 writes/s they
caused three different tails. None had shown on one machine.

## 1. Checks waited for the lock

An execution trace showed readers blocked for 0.8 s in each second. Every re-nesting, some 400 a second, held the write lock while it tested all closures
and copied bitmaps of up to 64 kB. Those copies were also 7% of all that a node allocated.

| Option | Verdict |
|---|---|
| A table that readers use without locks | Not built. It is a rewrite of the part that had already given a wrong answer once. |
| **A second lock for writers; sparse bitmaps; find the closures by walking up** | Built: `5ae0277`. The lock left the trace. |

## 2. One node never recovered

In one run, one node of 35 refused half its checks for the whole run, at 3.1 cores against its neighbours' 1.9. A closure could be derived only once all
its lists were in memory, and only checks fetched them. Without the closure those checks were slow, queued for seconds, and were mostly refused. So the lists
never came. Copying a list only on its second use had just made that worse.

The graph now names the lists that it lacks, and the fetcher gets them without any check (`5ae0277`). It did not recur.

## 3. Every region stalled in the same second

About every ten seconds, p99 rose to between 20 and 100 ms in all five regions at once.

| Guess | Test | Result |
|---|---|---|
| The nodes' collectors | Their times | They did coincide, but at other seconds, and cost less |
| The voters' collectors, on shared machines | `--threads 2` | No change |
| Flushes of the store | File times, and a trace | No match |
| The generators | Their lateness | 1 ms throughout |
| The hot folder gaining a large group | Counters, on one machine | Hardly any slow passes |

The same counters showed 200 closures dropped every few seconds. A re-nesting had brought in a group that was below nothing before, so its list was not in
memory, and mending gave up on every closure above it. Deriving 200 again, one at a time, took the checks that needed them and everything behind those
on the same connections. On one machine at 120,000 checks/s it cost 1 ms of p99, which is why we had not seen it.

A closure may now have *open* members, whose lists have yet to come (`0b4f48e`). It still says yes, and is completed in a few steps.

The first version was wrong. A completed closure replaced the open one, so a check at a revision between the two fell through to a version that had
ended. The new property test, in which lists come and go, found it at once.

It was wrong a second time, and the property test did not see that, because it has no conditions. An independent review (model-made) did. An open member
that another closure had since loaded counted as a way in, even by an edge that had expired, so a revoked group could stay: a wrong allow (`e540a1a`).
The bug was on main for three minutes.

After the change, no second of a five-minute run had a p99 over 11 ms across all regions. The run before it had 20 to 100 ms in several regions at once.
