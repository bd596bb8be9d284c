# Many unread exports at one node make other regions' reads miss their deadlines

State: open. It has no attempt, and no expected failure, since only a long run has shown it.

**Found by** `pemba chaos --seed 21`, in both of two runs.

**How it showed.** About 666 s in, during the fault `hoard` at a node of eu-north, reads and lookups at two nodes of eu-west took over 8 s. Those of two nodes of us-east followed. The time and the nodes were the same in both runs. No answer was wrong.

**Cause.** It is not traced. All processes shared five cores, so starvation was the first guess. But the nearest region suffered first, and only in one of its cells, which suggests that the exports' reads are handed on to other regions and crowd them too.
