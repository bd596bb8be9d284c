# A copy of the cluster that has its credentials can stop a real voter, or take its nodes

State: fixed in three steps, but for a copy whose config file is the real one with a minority of addresses changed, and for a copy's nodes and empty voters that are given a real address.
The first step stopped the loss of writes that was shown, the second keeps a copy from calling an address that only its log has, and the third has a real voter refuse a copy that does call.

**Found by** an independent tester (a model), working on changes of the voters. The loss was shown afterwards, with a variant of its script.

**How it showed.** Three voters were stopped and copied. The copy was started at other addresses, with the same credentials, and one of its voters was swapped. No config file of the copy held a real address.

| The real cluster, and the copy | Runs | Outcome |
|---|---|---|
| Only the namesake of the swapped voter is running, with two nodes | 3 | The nodes went over to the copy. The one that was asked allowed by the copy's grant, with `fully_consistent`, and acknowledged a revocation, which only the copy held. Once the copy was deleted and the cluster restarted, the revoked user was allowed again, and both nodes stopped |
| The same, and then the other two voters start beside the copy | 1 | The real log did not resume, and the real nodes refused checks. In the tester's runs of 0d57b4c the logs did not stop |
| Every real voter is running | 3 | The namesake stopped, as if it had been replaced. No write was lost and no answer was wrong, also in the two runs that restarted it. That does not prove this case safe |
| As in the first row, but the copy has credentials of its own, or swaps no voter | 1 each | The copy worked, and the real nodes refused calls until their own voters were back |

**Cause.** The log's list of members keeps the addresses that they had when they were seated. A voter prefers the address in its config file (`adoptMembership`), so the copied voters call only each other.
But a new voter's file lists it *in place of* the old one, so it calls the old one at the stored address, which is the real voter's. That accepts it, since the credentials and the cluster's name are its own.

- The new voter passes on the copy's claim to the old one's name, which is later. A real voter that is taking part in Raft then stops (`hearClaim`).
- One that is still waiting to recover claims the name again, and adopts the copy's list of members, which is newer. Nodes that had no healthy voter asked it who the voters are (`Server.members` in `feed`), and were led to the copy. The copy's epoch began after all that they have heard, so it passes for the log's next.

**Fix of the loss.** The second route came with [a fix for a missed swap](node-misses-lone-swap.md), and was in no release: the script passes on a2c26f8. That part is undone, so a voter that has yet to recover tells nodes nothing. The script then passed 2 runs of 2.
The cost is that a node stays stranded if it missed a swap and the old voter has restarted since.

**Fix of the rest.** A copy is a majority of the voters, with their own disks and credentials, at new addresses. So is a move, after which an old machine that comes back must yield, or [two leaders acknowledge writes](replaced-voter-split-brain.md).
Nothing on the disks says which the operator meant. So [each disk is now bound to its address](../binding.md), a moved majority waits for `pemba voter move`, and it never calls an address that it has left.

A node had a route of the same kind. One that was added by `pemba join` keeps the voters' addresses on its disk, for when its seed is gone, so its copy called the real voters if it started before its own seed. That file is now bound to the node's address too.

**A file with one address left in it.** If that real voter could not hear the others, it took the copies' claims. `pemba voter move` then made it a member of the copy, and the other real voters stopped as replaced. If the copy had run alone first, the real voter stopped as diverged.
A voter whose disk has moved now shows its config file's list in its greeting. One that knows none of those addresses for half of the voters or more refuses it, before it takes any claim (`fromACopy`). In a real move of so many, every voter restarts with the new file.
`TestACopyOfMostVotersTakesNoRealOne` fails in both ways without that. The cost is that a voter which is left running with its old file through such a move must be restarted.

**What is assumed.** The two clusters' config files share no address, or else their credentials differ.

**Tests.** These fail without the second fix: `TestASwapInACopyOfTheClusterStopsNoRealVoter`, `TestACopyNeverCallsAnAddressFromItsLog`, `TestAMovedMajorityWaitsForTheCommandOnce`, `TestACopyOfAJoinedNodeDoesNotFallBackOnTheRealVoters`, and the simulation's `TestCopySeeds`.
`TestANodeDoesNotWriteToACopyOfItsLog` was written for the first, and `TestAVoterThatWaitsToRecoverNamesNoMembers` fails without that one.
`TestACopyThatIsGivenTheRealAddressesStopsNoRealVoter` shows the assumed case, and is expected to fail.

## Why no fix is possible

This is of one copied voter whose file has the real addresses of the rest. The real voter of that name stops answering, and its disk then calls from a new address.

1. The operator has moved its folder, as the manual says, and the log must take it.
2. It is a copy, and the real one is cut off. The log takes it, and the real one stops when it returns. No write is lost, since the copy is now a voter like any other.

A move to another machine is a copy and a deletion, and the deletion is out of sight. So only a further word from the operator can tell the two apart, at every move and every replacement, since an empty disk under that name does the same.
The staging procedure would give that word too, with the same wrong file. A process that has the cluster's credentials, a member's name and the members' addresses has all that the real one has.
