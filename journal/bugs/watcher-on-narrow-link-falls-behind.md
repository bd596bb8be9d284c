# On a narrow link a watcher kept an old answer, with no error

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A stream's changes took twice what the link from its node to its proxy could carry. A revoked user stayed allowed for 27 s, and the watcher gave no error.

**Cause.** Both clients began their 5 s anew when a checkpoint arrived, however old it was. Buffers let the node run a megabyte ahead.

**Fix.** A checkpoint says how long its stream had been open when it was sent. A client takes off the 5 s whatever that checkpoint was delayed beyond the quickest so far. It forgives 0.1%, since clocks drift and a stream may last for days. No two clocks need agree.

| Other option | Why not |
|---|---|
| A smaller window | It only moves the rate at which this happens, and other proxies have buffers too |
| The client numbers pings, and checkpoints echo them | A stream over HTTP cannot send any, and each stream would send a message a second |
| Stamp the time at which the round began | Costly checks may hold a checkpoint back for 4 s, which would then end the stream |

**What is left.** The quickest checkpoint's own delay is not counted. It is under 5 s, since the first must come within that. A node of version 7 sends no time, so upgrade the nodes too.

**Cost.** Nine bytes a checkpoint.

**Tests.** `TestTheGoClientsWatcherFailsWhenCheckpointsArriveEverLater`, and "a watcher fails when its checkpoints arrive ever later" for Node.js.
