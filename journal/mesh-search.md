# Where a search of a mesh spends its time

A check of `mesh` takes 13 to 16 µs in the skeleton, and 17 to 22 with cycles and edges between hierarchies, against 3 for `quillhouse`. It follows only 120 to 190 links.
But about fifty of its loads each wait for the one before, and a miss cost some 300 ns on this busy machine.

Each option ran in one process, in turns with the others: 100 hierarchies of 30 levels by 500, 40,000 searches, 70% allowed, by the thread's CPU time.

| Option | Plain: µs | Links | Tangled: µs | Links |
|---|---|---|---|---|
| As it was | 15.2 | 122 | 21.9 | 192 |
| Load a group's label and entry together, and a descent's siblings early (036cad7, removed in 4c7d065) | 16.0 | 122 | 22.3 | 192 |
| A quarter of the first descent | 15.1 | 116 | 22.6 | 189 |
| Each round twice the last, not four times | 15.8 | 120 | 23.1 | 189 |
| The whole heap on huge pages | 12.8 | 122 | 18.6 | 192 |
| Three origins for each part, not one (a6899e0), against 14.8 and 21.7 beside it | 13.1 | 105 | 22.5 | 187 |

- Early loads looked like a gain of a third on a whole node, which was noise. The processor already guesses past the test of a label.
- With one origin of 48, a stranger shared the grant's once in 48 times, and then a side had to be exhausted. Searches of over 2,000 links fell from 40 to none.
  In the tangled mesh 134 remain, of 144. We suppose that those cross an edge between hierarchies, which leaves both sides large.
- Huge pages were not taken. Pages are replaced one at a time, so a slab of them would live as long as its last.
- What is left is to overlap several checks' searches.

## Whole nodes

One node on four cores, 20 million tuples, 100,000 checks/s for 10 s. Other work loaded the machine to between 40 and 220 on 32 cores, and shared the node's. So the 10 ms is neither shown nor refuted.
Every run missed it, and every one was verified.

| Workload | Commit | Just after its load, with merges running | After a restart |
|---|---|---|---|
| `mesh-cycles` | 352377b | 1.6 cores had; over half failed | |
| `mesh-tangled` | 352377b, then 9a04548 | 1.6 cores had; over half failed | 2.3 cores. 8% of single checks failed from the first second, at a load of over 150; none in bulk, p99 113 ms |
| `mesh-linked` with `wide-group` | 9a04548, then 4c7d065 | 2.8 cores; 11% failed | 2.6 cores; none failed; p99 58 to 315 ms |

The last took 7 s to read its skeleton of 4.8 million links, and a single node serves meanwhile.

On virtual machines of their own, at 64f3464, the three runs of each are in [the runs on one machine](runs-one-machine.md#the-third-version). `mesh` is near 10 ms at 100,000/s, where 4706286 collapsed at 5,000. Its variants are not.
The node then has 3.3 to 3.5 of its 4 cores busy, and a server that does no work takes 2.7 there. So the searches add at most 10 µs to a check on average, against `quillhouse`'s 2.5 cores, but leave no room to absorb a pause.
We did not find what makes the slow seconds.

`wide-group` at 8924df9 failed no check once its skeleton was read (p99 3.5 ms), but 313,000 in the warm-up before, while every check walked. Long passes now wait up to 1 s for a skeleton that is behind (673ce29).
One run with no warm-up then failed 83,000, with two slow seconds. That is better, and not mended.
