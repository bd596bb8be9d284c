# A removed key could write for as long as it kept a call open

State: fixed. X82.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** A client sent the headers of a unary call, and its message later. Meanwhile its key was removed, and the write was saved. A check-only secret that had been replaced even got its successor's access.

**Cause.** A unary call was authorized before its message was read. The fast paths looked the key up by its name, and not by the secret that was sent. A quiet Watch asked only about the method, and not its types.

**Fix.** Each call has one `caller`, which holds the secret and all that the call has asked for. It is asked again at each message, and just before each proposal to the log, and its key must then permit the whole call. Nothing finds a key by name.

In de224f49 a proposal could still wait on its node for up to a minute, for a voter or for its turn, and then be sent. The node now asks again about any that has waited for 100 ms, and sends no further copy once its key is withdrawn (`TestAWriteThatWaitsOnItsNodeIsNotSentForARemovedKey`).

**What is left.** A copy that a voter already has may commit, as the manual says, and its caller is told that it may. Each node has its own key file and voters have none, so the log has no moment at which a key is removed. A message to take the copy back would only race with it.

**Cost.** A write has one more allocation, and looks its key up once more.

**Test.** `TestACallThatIsKeptOpenIsJudgedByItsSecretAsThatIsNow`, `TestAChangeThatWaitsForTheLogIsNotProposedForARemovedKey` and `TestAQuietWatchEndsWhenItsKeyLosesTheType` fail without the fix. The script passes.
