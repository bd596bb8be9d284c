# Why a cluster, and why it is made of cells

## The problem

The target is 30 billion relationships, 2 million checks/s in five regions, and p99 under 10 ms.

- A check cannot leave its region: the nearest two are 40 ms apart. So every region needs the whole graph.
- One machine cannot hold it. Each relationship is stored twice, and even at 64 bytes for both copies the
  graph is about 2 TB in memory. The data has to be split within a region.
- Data and traffic grow separately. A small graph can be very busy, and a huge one quiet.

## Options

These were weighed on paper, from the costs of a message and a lookup that were measured before the design
(about 150 µs of CPU for an unbatched round trip, against 0.2 µs for a list in memory). Only the last was built.

| Shape | Peers of one node, with 200 nodes a region | What goes wrong |
|---|---|---|
| Every node holds everything | 0 | The graph must fit one disk, and one machine's memory caches it. |
| One ring a region, each slot on two or three nodes | 199 | Connections grow with the square of the region. A node's requests are spread over all peers, so batches thin out as the region grows, and each added node makes every check dearer. |
| Stateless checkers over a shared database | the database | Every cache miss is a network read, one for each level of nesting. |
| **Cells: each holds one whole copy, split over its nodes** | width − 1, plus a few for failover | A region pays for one copy of the data for each cell. |

Cells give two separate knobs. Width follows the data, and the number of cells follows the traffic. A cell one
node wide is the first row of the table, from the same code, so a small deployment makes no hops at all.

## What follows from it

- **No replication factor.** The cells are the replicas. Durability comes from the log and from the other
  regions, so two cells are for staying up, not for safety.
- **Failover spreads.** A slot's owner depends on the members' names, so the slots of a dead node belong to all
  the nodes of the next cell, not to one twin that would get double its load.
- **A machine is kept in one cell.** That one rule makes losing a machine harmless to the other cells. The
  alternative, letting a machine span cells and constraining each slot, would tie every cell's table to the
  others', so that a join in one cell moved slots in all.
- **A node turns to at most four cells** of its region and two of each other region for reads, so its peers
  stay bounded however many cells there are. Refilling is rare and must not fail, so it tries every cell.

## The cost

Every node follows every change, although it stores only its share. That is what keeps its caches exact,
and it means that adding nodes does not raise the write rate.
