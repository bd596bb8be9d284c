# A list that imports had lengthened was sorted for each read

State: that cost is gone. A cluster that is short enough of processor time still fails in the same way.

**Found by** `TestChaosOnSegments` with the race detector, on a heavily loaded machine.

**How it showed.** "The cluster did not export through us-west-2 in 2m0s". The watchers also fell over 20 s behind and lost the log, so the witness called all later answers wrong.
Two such clusters on eight loaded cores showed the first message again, with about 0.4 of a core for each node. Nothing hung, and the export comes before the damage. Each try was too slow for its 10 s.

**Causes.** The nodes had less time than the load needs. Two faults added to that load.

1. Every row of the witness's imports names one user, who is checked over 20 times a second. A read of that user's list turned each import's part into edits and sorted them all, mostly to find that the run overflowed. Up to 48 readers did so at once, as checks, which the governor never holds back. It took 16% and 29% of all nodes' time in two profiles, and in a trace the readers had two thirds of one node's threads.
2. Pages of edges and of imported rows were asked of another region after 150 ms, however late all nodes were. Nodes spent nearly four times as long on edges for peers as on their own.

**Fix.** `list.Union` merges the parts, which are sorted already, and stops once a run has overflowed. Runs with conditions or expiry times still become edits. Pages now wait to hedge [as long as scans do](../rewritten-rows.md).

**Tests.** `TestAListThatImportsHaveLengthenedIsMergedAndNotSorted`, `TestAUnionIsWhatItsEditsWouldMake` and `TestPagesAreNotMultipliedWhileScansAreLateEverywhere`.

**A wrong guess.** We first blamed the governor. On a starved node it woke 140 times a second, and a job gets one slice of 250 µs for each waking. But the exports missed their 10 s with the governor off too.
We also tried longer slices on nodes that are not busy, with reads ordered by the time that they have left once some time out. Side by side, exports took 7.0 and 9.7 s with that, and over 10, over 10, 8.0 and 5.8 s without. That shows too little, so it was left out.

**What is left.** After a change of schema that moves a kind, the same list is built from up to 16,384 rows for each read until the next merge. That merge is begun at once, and gives way to nothing. Readers of one list do not share that work, and `TestAListIsNotBuiltFromRowsForEachReadAfterItsKindHasMoved` is expected to fail. And nothing refuses reads that come faster than they end.
With both fixes, and 0.3 to 0.5 of a core for each node, the sort had left the profile, but the export of `rot-segments` still missed its two minutes. The witness's own scans and lookups then filled the nodes.
