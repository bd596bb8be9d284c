# A node that had lost its skeleton stayed healthy, and a halo counted as filled before it was

State: fixed.

**Found by** a reader (a model), in a review of the design, and by [a restart of 32 machines](../quarter-rehearsal.md).

**How it showed.** After a restart of every node, most said that they were warm minutes before they had their halos. By reading, a node that lost its skeleton later kept its full share of the clients. And nodes that all started together refused the Go client and the proxy for as long as their reads took.

**Cause.** Two latches. A node was warm for good once it had been warm. A halo was filled for good once its owners had failed it for 4 s, as they do while they start.

**Fix.** A node's impairment is computed whenever it is asked for, and the node leaves its clients only to others that are not impaired ([healing.md](../healing.md#impaired)). A halo is filled only once it has been complete. While its owners fail it, the node may serve, but it reports that it is warming, and it is impaired again as soon as one of them answers.

**Cost.** A healthy node may now be cold, if no other is warm. A script that needs warm nodes must wait for `pemba_warming` to be 0.

**Tests.** `TestAHaloIsNotFilledUntilItsOwnersHaveAnswered`, `TestClientsLeaveANodeThatHasLostItsSkeletonWhileAnotherCellHasOne`, `TestNodesThatAreAllSlowToReadTheirSkeletonsServeMeanwhile` and `TestAnImpairedNodeLeavesItsClientsOnlyToOneThatIsNot`.
