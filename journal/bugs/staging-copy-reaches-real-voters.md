# A copy of the cluster that has its credentials can stop a real voter, or take its nodes

State: the loss of writes that was shown is fixed. That a real voter stops is open: no fix was tried for it, and none has been shown to be impossible.

**Found by** an independent tester (a model), working on changes of the voters. The loss was shown afterwards, with a variant of its script.

**How it showed.** Three voters were stopped and copied. The copy was started at other addresses, with the same credentials, and one of its voters was swapped. No config file of the copy held a real address.

| The real cluster, and the copy | Runs | Outcome |
|---|---|---|
| Only the namesake of the swapped voter is running, with two nodes | 3 | The nodes went over to the copy. The one that was asked allowed by the copy's grant, with `fully_consistent`, and acknowledged a revocation, which only the copy held. Once the copy was deleted and the cluster restarted, the revoked user was allowed again, and both nodes stopped |
| The same, and then the other two voters start beside the copy | 1 | The real log did not resume, and the real nodes refused checks. In the tester's runs of 0d57b4c the logs did not stop |
| Every real voter is running | 3 | The namesake stopped, as if it had been replaced. No write was lost and no answer was wrong, also in the two runs that restarted it. That does not prove this case safe |
| As in the first row, but the copy has credentials of its own, or swaps no voter | 1 each | The copy worked, and the real nodes refused calls until their own voters were back |

**Cause.** The log's list of members keeps the addresses that they had when they were seated. A voter prefers the address in its config file (`adoptRoster`), so the copied voters call only each other.
But a new voter's file lists it *in place of* the old one, so it calls the old one at the stored address, which is the real voter's. That accepts it, since the credentials and the cluster's name are its own.

- The new voter passes on the copy's claim to the old one's name, which is later. A real voter that is taking part in Raft then stops (`hearClaim`).
- One that is still waiting to recover claims the name again, and adopts the copy's list of members, which is newer. Nodes that had no healthy voter asked it who the voters are (`Server.members` in `feed`), and were led to the copy. The copy's epoch began after all that they have heard, so it passes for the log's next.

**Fix of the loss.** The second route came with [a fix for a missed swap](node-misses-lone-swap.md), and was in no release: the script passes on a2c26f8. That part is undone, so a voter that has yet to recover tells nodes nothing. The script then passed 2 runs of 2.
The cost is that a node stays stranded if it missed a swap and the old voter has restarted since.

**Why the rest remains.** The copy is a majority of the voters, with their own disks and credentials, at new addresses. That is also what a move of the voters' folders to new machines looks like, followed by a swap.
After such a move, the nodes are right to follow them, and an old machine that comes back must yield, or [two leaders acknowledge writes](replaced-voter-split-brain.md). Nothing on the disks or in the messages says which the operator meant, so a complete fix needs the operator to say so, as separate credentials do.

**Left untried.** These would change the rules by which voters find and believe each other, and there was no time to test that.

- Store a voter's new address in the log when it moves, so that a copy soon forgets the real ones. This looks the most promising, and would close this route, but not one through a config file that keeps a real address.
- Never call an address that only the log names. But voters rely on such addresses after a change that their files do not yet show, and old disks are found out through them, so this does more than refuse.
- Keep a voter running while all the real ones still answer. That changes the rule that prevents two leaders.
- Bind the disks to their addresses, and require a command that either moves a cluster or gives a copy a new name.

**To avoid it,** run `pemba credentials` on a new directory for the copy, before it first starts.

**Tests.** `TestASwapInACopyOfTheClusterStopsNoRealVoter` is expected to fail. `TestANodeDoesNotWriteToACopyOfItsLog` fails without the fix.
