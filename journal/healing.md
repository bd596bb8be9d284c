# Healing with the load still on

## The problem

Checks came before all other work, which kept a sixteenth of the cores. That is right while checks are cheap. But a node without its skeleton, its subjects, its halo or its lists pays several times as much for each check, so ordinary load saturates it, and the cure then has a sixteenth. About ten callers had each found their own way out, between that sixteenth and no limit at all, and a review of the design listed eleven loops that remained.

A lone node of one core shows it. It restarts without its saved skeleton beside 80% of the checks that it can answer. In three runs of three it was never warm again, and failed most checks to the end.

## One class

`pace.Healing` has half of the cores, whatever checks need. [The manual](../docs/internals/pacing.md#healing) says which work is in it, and when. The class is asked for at every slice. It travels in the context, and to peers in one optional field that an older node ignores, so it needed no new format.

| Way to give the half | Verdict |
|---|---|
| Exempt the work, as the first read was | Rejected by reading. Each peer's request is a goroutine, so 127 peers would take every core of an owner |
| A shorter deadline in the governor's loop | Rejected by reading. On a saturated node each waking takes milliseconds and buys one slice, and other classes would gain by the shorter deadline too |
| Seats for half as many workers as cores | Rejected by reading. A worker that waits for a peer keeps its seat, and one core has half a seat |
| Treat all upkeep as healing while the node is impaired | Rejected by reading. It ends every inversion of priorities, but on one core a save and the loading of spared lists would leave the read a sixth |
| **An account that fills at half of the cores** | Chosen. A worker goes on without waiting while the account lasts, and a late waking is made up for |

Work that no check misses stays as it was: a successor that is read for garbage, a planned move of slots, saves, and routine merges, folds and sweeps. Otherwise they would fail checks on a node at 80% that has nothing wrong with it.

Urgency was a flag in each read, another for piled edits, a credit that relabelling spent, a semaphore and a flag for loading lists, and two fields of each query for edges. All have gone. Relabelling has its own goroutine, so folds go on beside it. Floods of labels, hubs and the restoring of a saved skeleton still do not wait at all.

## What the simulation found

`TestASaturatedRegionHealsWithinThreeTimesWhatAnIdleOneTakes` gives each step of paced work a fixed simulated time, and gives work that does not heal one slice in 200 ms. We had believed that every call site was covered. It found these at once.

| Recovery waited for | Idle | Saturated | After the fix |
|---|---|---|---|
| The counts that precede a skeleton's read, in a wide cell | 0.05 s | 7.9 s | 0.07 s |
| Routine work on lists, ahead of the lists of a missed import | 0.23 s | 2.6 s | 1.1 s, with the next still to come |
| The merger's look at its shards, which holds the turn that each batch of a refill needs | 0.19 s | 2.3 s | About twice the idle time, with a mended model |

Two wrong guesses cost time there. We blamed the room for rewriting lists, and then a copy's nested pacers, for a refill that took ten times its idle time on one core. The cause was the model, which counted waiting for a simulated core as work. The nested pacers did charge twice, and their test then found a third fault: a lone worker waited behind the governor's own probe, so 1,000 slices took 20 s in place of 1.3.

## Impaired

A node is *impaired* while it lacks something that is on its way. That is computed when it is asked for. Health, the port, status and the placement's takeovers all go by it. The governor does not: it reads the class of each piece of work, for the reason in the table above.

All nodes follow one log, so they are often impaired together. A node therefore stands aside only while another could do better, which it learns from the reports that nodes already give each other.

| Rule | Verdict, by reading |
|---|---|
| Fail health checks whenever impaired | An import or a new arrow would take every node out at once |
| Do so whenever another node is not impaired | The first node to finish an import would get all the load of the region |
| **A node that runs leaves only to another cell, and only if it is overloaded or has no skeleton or halo at all** | Chosen. It returns when it has healed, or the other is no longer warm |

Nodes that all start together wait for 10 s, since saved files are mostly restored by then, and then serve cold. Before, they refused the Go client and the proxy for as long as a halo took, which was over 3 minutes on [32 machines](quarter-rehearsal.md).

## On real processes

`scripts/measure/heal.sh` ran three times for each build, side by side on 32 quiet cores, with seed 8207. The builds differ only by this work. Each run found its own capacity, and offered 80% of it for 24 s from the event on, beside 2,000 writes a second. No sampled answer was wrong. Times are seconds from the end of the event.

A lone node of one core had 8 million relationships, and got 313,000 to 381,000 checks a second before the change, and 312,000 to 338,000 after it.

| Event | Idle | Warm, before | Warm, after | Last failure, before | Last failure, after |
|---|---|---|---|---|---|
| A start with no saved skeleton | 4.8 to 5.9 | Never, three times | 5.7, 5.7, 7.7 | Never, three times | 5.9, 6.9, 11.9 |
| A new arrow | 4.0 to 7.5 | 20.4, 23.9, 24.5 | 4.9, 6.1, 6.3 | 10.6, 18.6, never | 8.6, 12.6, 13.6 |
| A restart | 2 to 3 | 2.9, 3.0, 3.7 | 3.3, 3.4, 3.8 | 5, 7, never | 4, 5, 7.9 |
| A pause of 5 s | 0.3 | 0.3 to 0.4 | 0.3 to 0.4 | 2, 2, never | 2, 2, never |
| A flood of 5 s | 0 | 0 | 0 | 0, 0.3, 0.7 | 0.2, 0.7, 5.3 |

A cell of two such nodes had 6 million relationships, halos, and 22 MiB each, so most of their lists were on disk. It got 30,000 to 35,000 checks a second.

| Event | Idle | Warm, before | Warm, after | Last failure, before | Last failure, after |
|---|---|---|---|---|---|
| Both start with no saved files | 2.4 to 4.1 | 2.8, 5.1, 12.2 | 3.2, 3.8, 5.1 | 5.9, 7.9, 17.9 | 12.9, 19.9, 21.9 |
| One does | 1.9 to 3.1 | 10.3, 11.1, 21.3 | 3.5, 3.6, 3.8 | 6, 6, 21 | 9, 19, 22 |
| One restarts | 0.6 to 1.0 | 1.1 to 1.6 | 1.1 to 1.2 | 7, 11, 22 | 7, 14, 17 |
| A pause of 5 s | 0.3 | 0.6 to 0.7 | 0.6 | 1, 6, 14 | 12, 15, never |
| A flood of 5 s | 0 | 0.1 | 0.1 to 0.2 | 0, 0.5, 0.7 | 0, 1.9, 6.5 |

**After the change, every node was warm within twice its idle time, or within a second. But the wide cell does not hold the property, since some checks go on failing.** Its last failures came later than before, at rates that were 9% higher on average. Those runs had no control without an event. One run on a crowded machine had none fail in its control, and after a start 1% to 6% for six more seconds, and then a few hundred in an odd second. The likeliest causes are the cold copies of other nodes' lists, which only checks fill, and stalls that a node at 80% cannot make up for. We did not find out then. [The causes](bugs/stand-ins-overload-a-cell.md) were the router's stand-ins, and rates that were over 80%.

## What it costs

- **A new arrow on a node at 80% failed more checks**: 1.0 to 1.7 million, where 0.1 to 1.5 million had. That is the rule at work: it refuses checks to end sooner. A schema's links have since been made to heal only once checks queue.
- Making up for a late waking doubled any stall, by up to 20 ms, on a node that had time to spare. It is now 2 ms unless the node is saturated.
- **Routine work does not heal at the peak.** In a minute of `region.sh small` with 20,000 writes a second, two nodes that were 70% busy did 4.7 ms of it in all, by a count in a patched build.
- The same region at 200,000 checks a second kept its nodes 92% to 94% busy, and missed 10 ms in all six runs. Its p99 was 13, 28 and 45 ms before, and 32, 43 and 48 after, at 9.2 to 9.4 and 9.3 to 9.4 µs a check. That may be a cost: on so full a node a fold can last a second, and then heals. The region was not timed at its usual load.

## What still stands in the way

- **A copy of slots is paced by its link, and a saturated node answers echoes late.** With fourteen busy processes on four cores, 4 million relationships were copied in 1.6 s with neither those nor checks, and in 5 to 7 s with the processes alone. With 100,000 checks a second as well, the copy took 59 s before and 55 s after, which is about the link's least rate. With the link's later rules it took 27 s. Those are single runs on a crowded machine.
- **Hubs were not saved**, [as they now are](bugs/hubs-are-not-saved.md). On `mesh-linked` with 5 million relationships, checks failed for about 2.5 s after a restarted node was healthy. Hubs never waited for the governor, so the class changes nothing there. Their centres are only hints, and could be saved as IDs.
- An emptied node of two cells, an import, and a running node that loses its skeleton have been timed only in the simulation, or in single short runs.
