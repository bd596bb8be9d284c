# A removed key could write for as long as it kept a call open

State: fixed. X82.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** A client sent the headers of a unary call, and its message later. Meanwhile its key was removed, and the write was saved. A check-only secret that had been replaced even got its successor's access.

**Cause.** A unary call was authorized before its message was read. The fast paths looked the key up by its name, and not by the secret that was sent. A quiet Watch asked only about the method, and not its types.

**Fix.** Each call has one `caller`, which holds the secret and all that the call has asked for. It is asked again at each message, and just before each proposal to the log, and its key must then permit the whole call. Nothing finds a key by name.

**Cost.** A write has one more allocation, and looks its key up once more. A proposal that is already with the log is not taken back.

**Test.** `TestACallThatIsKeptOpenIsJudgedByItsSecretAsThatIsNow`, `TestAChangeThatWaitsForTheLogIsNotProposedForARemovedKey` and `TestAQuietWatchEndsWhenItsKeyLosesTheType` fail without the fix. The script passes.
