# Placement: which node holds which slot

## The problem

Within a cell, 4,096 slots go to up to a few dozen nodes. Three things matter:

- **Evenness.** The busiest node sets a cell's top rate, so 18% more slots on one node wastes 15% of the cell.
- **Movement.** Each slot that changes owner is copied, history included.
- **Size.** The placement is a log record that every node receives and every checkpoint carries.

## What was tried

Commit `12733fe` has the four methods and the comparison (`go test ./internal/placement -run Compare -v`).
Each figure is the mean over 50 sets of names. "Moved" is for one node joining, against the least possible.

| Method | Busiest / mean at width 4, 16, 32 | Moved at width 4, 16, 32 | Time for a table 32 wide |
|---|---|---|---|
| Slot modulo width | 1.00, 1.00, 1.00 | 4.0, 15.9, 32.0 | 0.01 ms |
| Ring, 128 points a node | 1.09, 1.18, 1.20 | 1.00, 1.01, 0.99 | 1.2 ms |
| Rendezvous hashing | 1.03, 1.11, 1.18 | 1.00, 1.01, 1.00 | 0.4 ms |
| **Rendezvous with bounded loads** | 1.00, 1.00, 1.00 | 1.03, 1.17, 1.38 | 0.7 ms |

Plain rendezvous hashing was the first guess, and is not even enough: with 128 slots a node, chance alone
gives the busiest 18% too many. Bounding the loads fixes that exactly. The price was expected to be worse than
it is: slots that overflow at the end of the pass change owner among the old nodes, and that adds 38% to a move of
3% of the data, once, while unevenness would be paid on every check.

Storing the table in the record would allow the least movement and exact evenness together. It was not built:
it takes 4 kB a cell, and the table becomes state with a history. As it is, a placement is only its members
(79 kB for 1,000 nodes, decoded in 2 ms), any node can propose the first one from the config file, and a node
derives only the tables that it uses.

## Moves

A first sketch had a record for each slot's move. With 4,096 slots and every node decoding every placement,
that is thousands of records for one join. Instead a member has a state, and the states give each cell two
tables, current and target. Nodes keep the slots of both, requests follow the current one, and a single
record makes the target current once its owners report everything on disk. So:

- a move takes two records, whatever its size;
- joins, departures and deaths may overlap or be taken back, because they only ever change the target;
- the rule that a source drops a slot only after the destination has it is checked in one place.

The cost is that a cell's sources free no space, and shed no load, until the whole move is complete.

## Details that the manual leaves out

- A connection in use is closed after about 5 s of silence. One node of each region surveys the others every 2 s, and proposes the moves of slots and the trimming of the log.
