# What grows with a node's data, and with the number of nodes

All figures are single runs on a machine of 32 cores, which ran the two scripts side by side.

## A node's data

`scripts/measure/growth.sh`, with `quillhouse`. Each start is on four cores, after a SIGKILL, with nothing in the page cache, and with 10 or 30 s of 20,000 writes a second behind it.

| For each relationship | 10 million | 300 million | 300 million, after the changes below |
|---|---|---|---|
| The node's CPU until the load returns | 3.4 µs | 3.7 µs | 4.9 µs, with 24 streams in place of 8, on cores shared with the client |
| Disk, with the saved skeleton | 31 B | | 33 B |
| Resident lists and skeleton | 32 B | | 23 B |
| CPU of a start | 0.33 µs | 0.25 µs | 0.17 µs |
| **Serving after** | 1.2 s | 21.2 s, with no skeleton | **14.8 s**, with its whole skeleton |
| CPU of a refill | 0.78 µs | | Cut off by the run's time limit |

The answers after the last start were verified. It restored 28 million objects in 6.9 s, and replayed 600,000 revisions in 2.6 s more. So the target of 15 s was met once, with no margin.
**A billion was not run**, since its load alone would have outlasted a run. We do not know why the second load cost more.

Two changes went in together, beside other work on lists:

- The replay took 8 s. It yielded after every 256 changes, and we took it that each yield lost a turn to the loaders of lists. It no longer yields.
- A starting node loads first the lists that no skeleton stands in for, and does not wait for those that the restored one does.

The middle column's node was killed before it had read the load into its skeleton. The script had taken an early save for the last.

## The number of nodes

`scripts/measure/many-nodes.sh`: five regions of two cells, with no delay between them.

| Nodes, and their cores | 40 on 8 | 240 on 8 | 480 on 16 | 960 on 32 | 960 on 21 |
|---|---|---|---|---|---|
| The voters' cores | The same | The same | 2 more | The same | 3 more |
| All serving after | 1.3 s | 5.8 s | 27 s | 171 s | **Not in 265 s** |
| An idle node's CPU each second, median | 8.7 ms | 9.4 ms | | | |
| Its memory | 43 MB | 59 MB | | | |
| A write, from a region's first node to its last, median | Under 1 ms | 8 ms | | | |
| `pemba status`, with all up and with a tenth dead | 0.05 and 0.05 s | 0.13 and 0.15 s | | | |
| Repair of a tenth, with a `dead_after` of 10 s | 19 s | 31 s | | | |

Empty cells were not reached in the time. The 480 failed about a quarter of 2,000 checks a second. The tree has one level at 40 nodes and two at 240, so these runs do not tell its depth from its size.

**960 nodes on one machine keep their log from holding a leader.** The last run had 192 attempts at an election, and its nodes changed voters 189,000 times.
One cause was found: a node that could not reach the log parsed its config file again and again. With 960 nodes listed, it took 45 ms of CPU a second, and takes 24 now that it parses only after an edit.
The last run had that fix, so it is not enough. We guess that nodes with no leader ask all the voters, without backing off, and starve them. The voters were not profiled.

On the simulated clock, 20 nodes were left for a minute with five voters that could not reach each other. With prompt answers, no node changed voters. With each voter's answers late by a random time, drawn each second,
a node changed 0.4 times at up to 0.5 s, 41 times at up to 1.5 s, and 40 times at up to 3 s. At that rate 960 nodes would reach 189,000 in five minutes. So the changes follow from pings that miss their 1 s, and not from the lack of a leader.
By the code, a searching node makes three calls to each voter every 250 ms, which is 11,500 calls a second for each voter at 960 nodes. That simulation charges no CPU, so it could not show that backing off helps. [Real processes later did](search-storms.md).

## Changes of placement

The log takes one at a time. In a simulation of five regions of 16 nodes with their delays, 30 nodes died and later came back.

| | Before | After | Change |
|---|---|---|---|
| From the first region's verdict to the last | 8.9 s | 1.5 s | A controller surveys again at once after a conflict |
| All repaired, with a `dead_after` of 20 s | 34 s | 34.5 s | |
| All in the placement again | 9 s | 3.7 s | A controller readmits its region's nodes together |
| All active again | 18.3 s | 12.3 s | |

So copies begin sooner, but a repair ends no sooner. Each change of placement makes every report of a durable slot lapse, so regions still finish one survey apart. That follows the number of regions, and we left it. New nodes still join one at a time.
