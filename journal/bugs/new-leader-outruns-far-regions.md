# After an election, checks with fresh tokens waited a second in far regions

State: fixed.

Found by killing the leader at the peak, on real machines.

**How it showed.** In three regions of five, p99 was 660 to 920 ms in the second second after the kill. No answer was wrong.

**Cause.** The new leader appended a second of writes at once, on connections that had been idle. Acknowledgements are held for a steady log's way to the nodes, and that burst took far longer.

**Fix.** A new leader [starts slowly](../voter-failover.md#the-new-leaders-links-are-cold).

**Cost.** In simulation the slowest write of the pause takes 0.1 s longer, and the first 0.3 s less.

**Test.** `TestTheWritesThatWaitedForAnElectionAreUsableEverywhereSoonAfterTheirAcknowledgement`. Without the fix a check would wait 360 ms, and with it 95.
