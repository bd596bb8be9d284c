# A check that needed a dead node timed out, and was not refused

State: fixed. de224f49 has it.

**Found by** [the runs with 30 billion relationships](../thirty-billion.md).

**How it showed.** With one cell and one node dead, callers saw their own deadlines, and no `UNAVAILABLE`. No answer was wrong.

**Cause.** A node refuses such a check after 4 s. The Go client and the proxy then tried two other nodes, and each waited for the same owner as long. A bulk check waited 4 s for each window of its items.

**Fix.** It has two halves, since either alone has a fault.

- A refusal that has taken long because no holder answered has the reason `HOLDERS_UNREACHABLE`, and routers then give other nodes only 1 s. Alone, that would cost every check 4 s where only the first node is cut off from the holders.
- A node whose holders have all been out for 4 s refuses after 1 s, without that reason, so that node is gone round. For 250 ms after each such refusal it refuses at once, which lets a bulk check through. Alone, this would leave 12 s wherever the three nodes had not needed the owner before.

**Not chosen.** Always refusing at once would refuse checks just after the owner's return, until it had been dialled again.

**Cost.** Two quick refusals and then a node that has not noticed yet take 6.3 s, which is the worst case; otherwise it is about 5 s or less. A search that waits 4 s for its home is treated alike. At first routers tried no other node, which [was a fault](cut-node-fails-proxy-checks.md). A call that the proxy relays as HTTP is retried as before.

**Test.** `TestACheckThatNeedsADeadOwnerIsRefusedBeforeItsDeadline`, its twin for a silent owner, and `TestABulkCheckThatNeedsADeadOwnerEndsAndTheOwnersReturnIsSeen` fail without the fix. `TestANodeThatAloneIsCutOffFromAnOwnerIsSoonGoneRound` guards the second half.
