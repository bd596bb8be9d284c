# Why a cluster

## The problem

The target is 400 million users, 30 billion relationships, 2 million checks and 20,000 writes a second, in five
regions, with p99 at or under 10 ms. The first question was whether one machine a region, holding everything,
would do. It would need no routing, no slots and no subproblems.

## What decided it

These are estimates from costs measured with throwaway programs before Pemba existed, not measurements of Pemba.

| Limit | Arithmetic | Verdict on one machine |
|---|---|---|
| Memory | 30 billion relationships at 64 bytes are 1.9 TB | Rentable, but every spare and every restart costs as much again |
| Disk | Each relationship is kept twice, with versions: several TB | A replacement machine copies all of it, for hours |
| Calls | A gRPC server that does no work answers 50,000 to 98,000 calls a CPU-second | 2 million a second need 20 to 40 cores before any check is made |
| Distance | The nearest two regions are 40 ms apart | No check may leave its region, so each region needs a whole copy |
| Failure | A region must answer while one of its machines is down | Each region needs at least two copies |

So distance and failure alone force ten copies, kept in step. Size then forces a copy to be split.

## The options

1. **Whole copies only.** Simplest and fastest: no check makes a hop. It stops at the size of one machine.
2. **One ring for each region**, as in Zanzibar. Capacity grows with nodes, but every node talks to every other.
   A round trip inside a region costs about 150 µs of CPU whether it carries 128 bytes or 8 kB, so many peers
   mean small batches, and the cost of a check grows with the cluster.
3. **Cells.** A region is several cells, and each cell holds one whole copy. The width of a cell follows the
   data, and the number of cells follows the traffic. A node's peers are its cell, however large the cluster.

Pemba has cells. They contain the first option: with cells one node wide, the same code makes no hops, and
`pemba serve` is that case with one voter. Options 1 and 2 were not built apart; each is a shape of option 3
(`--cells N` with N nodes, and `--cells 1`), so they can be measured without other code.

## What it costs

Every cell stores everything, so adding cells for traffic adds disk. Every node reads the whole log, so the
write rate is bounded by what one node can decode, however many nodes there are.
