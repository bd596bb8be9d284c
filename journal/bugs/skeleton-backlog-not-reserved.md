# The changes that wait for the skeleton were not reserved

State: fixed.

Found by a reader of the code (a model). It was not run on real processes.

**How it could show.** While a skeleton reads an import or replays the log, later changes wait in a backlog. Heavy writes in that time could take a node past its memory limit.

**Cause.** The backlog could reach a second whole budget, and the node's lists made no room for it. It counted 128 bytes for a change, whatever its context held, and its strings kept whole records alive.

**Fix.** The backlog is a [charge](../skeleton-upkeep.md), in bytes, with its contexts. It keeps copies of their text. If there is no room, the graph is given up and read again.

**Cost.** Beside a skeleton that fills its budget, the backlog may take half of that and 16 MiB, where it could take all of it again.

**Test.** `TestABacklogIsReservedAndBoundedByItsBytes`.
