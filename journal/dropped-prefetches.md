# The processor drops prefetches

## The problem

A profile by instruction showed waits for memory at lines that a burst had prefetched long before: a subject's links, a record's edges, a cell of the dictionary.
We first blamed the processor's guard against speculative stores, since the loop that fills a filter took 14 cycles a link. A test of that loop alone took 3, so the waits were real.

## What an AMD EPYC does

A small C program prefetches random lines of 300 MB of huge pages, and then loads them in a chain, so that each line which is missing costs a whole wait.
Cells are ns a line: for the burst, and then for the chain. They are typical of four phases of one run, on a busy virtual machine of the Zen 4 family.

| A burst of 300 lines | On a core that stays busy | After a sleep of 0.3 ms |
|---|---|---|
| `PREFETCHT0`, as we had it | 8 + 34 | 40 + 8 |
| `PREFETCHT1` | 7 + 8 | 40 + 155 |
| Both, for each line in turn | 8 + 19 | 40 + 15 |
| A pass of `PREFETCHT0`, and then one of `PREFETCHT1` | 8 + 8 | 41 + 8 |
| A pass of `PREFETCHT1`, and then real loads | 7 + 6 | 48 + 6 |

So a busy core drops up to about a third of a long burst for its first cache, probably when that has no room to wait for another line. A core that has slept drops much of a burst for its second cache, and we do not know why.
After a sleep every line also costs five times as much, probably because its address must be translated afresh. Real loads are never dropped, but they need addresses that are valid, and a burst's need not be.

[An earlier entry](instructions.md#what-was-tried) had found `PREFETCHT1` within a tenth of `PREFETCHT0`, either way. That fits: which one wins depends on the state of the core.

## Our mistake

`PREFETCHT1` alone took a tenth off `BenchmarkEvaluation`, whose thread never slept, and we shared it at once. A real node then waited 125 ns a check for one line that had been prefetched.
The benchmark now has `-nap`. With it, `PREFETCHT1` alone was 19% slower than `PREFETCHT0`, and in one run without it 18% slower too.

## What was chosen

A burst makes three passes: for the first cache, the second, and the first again. A prefetch of a line that is present or on its way costs about a cycle.
These are ns a check, with the choices taking turns in one process on a busy machine. The digits name each pass's cache, from 0.

| Run | 0 | 0 1 | 0 0 | **0 1 0** | 0 0 0 | 0 1 0 0 |
|---|--:|--:|--:|--:|--:|--:|
| No sleep | 2,324 | 2,239 | 2,262 | 2,194 | 2,243 | 2,197 |
| No sleep, again | 2,505 | 2,387 | 2,408 | 2,367 | 2,413 | 2,378 |
| Sleeps of 0.2 ms | 2,995 | 2,971 | 2,944 | 2,943 | 2,928 | 2,903 |

[The entry on the evaluator](evaluator-at-twice-the-peak.md) has its gain in real nodes. No Intel processor was measured, and the code for ARM is unchanged.

## Spreading prefetches through other work

In 200 MB, a prefetch after each 10 ns of other work cost almost nothing. In 1.4 GB, which is a node's size, groups of 8 to 32 cost as much as one long burst, and groups of two cost two to three times as much.
So the waits cannot be hidden behind computing, and bursts stay.
