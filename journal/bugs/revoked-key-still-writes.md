# A removed key could write for as long as it kept a call open

State: fixed, but for a write that has already left its node, for which no fix is possible. The operator can wait until none is left. X82.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** A client sent the headers of a unary call, and its message later. Meanwhile its key was removed, and the write was saved. A check-only secret that had been replaced even got its successor's access.

**Cause.** A unary call was authorized before its message was read. The fast paths looked the key up by its name, and not by the secret that was sent. A quiet Watch asked only about the method, and not its types.

**Fix.** Each call has one `caller`, which holds the secret and all that the call has asked for. It is asked again at each message, and just before each proposal to the log, and its key must then permit the whole call. Nothing finds a key by name.

In de224f49 a proposal could still wait on its node for up to a minute, for a voter or for its turn, and then be sent. The node now asks again about any that has waited for 100 ms, and sends no further copy once its key is withdrawn (`TestAWriteThatWaitsOnItsNodeIsNotSentForARemovedKey`).

**What is left.** A copy that a voter already has may commit, as the manual says, and its caller is told that it may. Each node has its own key file and voters have none, so the log has no moment at which a key is removed. Such a copy is rejected once its snapshot is [60 s old](old-write-lands-after-outage.md).

**Cost.** A write has one more allocation, and looks its key up once more.

**Test.** `TestACallThatIsKeptOpenIsJudgedByItsSecretAsThatIsNow`, `TestAChangeThatWaitsForTheLogIsNotProposedForARemovedKey` and `TestAQuietWatchEndsWhenItsKeyLosesTheType` fail without the fix. The script passes.
`TestAWriteThatIsWithTheLogIsNotSavedForARemovedKey` is expected to fail.

## Why no fix is possible for the rest

Whatever the protocol, the node sends some last message after which the write can be committed without it. In one history its key file changes just after that message has left, and the node is then cut off. In another the file never changes, and the node is cut off at the same moment.
The voters receive the same in both. If they commit in neither, that message was not the last. So in the first they commit after the key was removed.

The write was sent, and permitted, before the removal, and its call had not ended. So the outcome is the same as if it had been committed at once.

| Design | How it fails |
|---|---|
| Send a message that takes the copy back | It races with the copy, and a node that is cut off cannot send it |
| Have the leader ask the node again before it commits | The answer is then the last message, and each write takes another trip |
| Keep the keys in the log | A removal would then have a revision, but it is an edit of a file on each node, which nothing acknowledges. The write could still be ordered between the edit and that revision. And no key could be removed while the log is down |

## Confirming a revocation

The operator could not tell when that last minute had begun or ended: nothing said that every node had read its new file, and a paused node reads it only when it wakes. `pemba confirm-revoked NAME` now does.

It asks every member of the placement, dead or not, whether it accepts the key. Once none does, it reads the log's head. A node picks a proposal's snapshot before it last looks at the key, so every proposal of that key has a snapshot at or below that head.
The command then asks the log, by an inquiry at that snapshot, until the answer is "too old". The log's horizon never goes back, so no such proposal can commit afterwards. No clock is consulted, and the log's format does not change.

| Considered | Why not |
|---|---|
| Sleep for a minute | The minute is counted by the leaders, and does not pass while the log is down |
| A record that raises the horizon at once | It saves the operator a minute, but needs a new format, and makes every client's writes in flight start again |
| Have each node wait for its own proposals | A node that has crashed or given up no longer knows of the copies that voters hold |
| Name the old secret on the command line | A mistyped secret would be confirmed. `--keep` names what may stay instead, so a mistake only makes the command wait |

A [node that had left](left-node-writes-after-confirm.md) escaped this at first.

**Tests.** `TestNoWriteOfAKeyIsSavedOnceItsRevocationIsConfirmed` fails if the command does not wait for the log. `TestARevocationIsConfirmedOnlyByEveryNode` covers nodes that were missed or are down.
