# `pemba chaos` counted checks as refused that it had never sent

State: fixed. The load generator was wrong, and the service was not changed.

**Found by** `pemba chaos --for 1h --seed 222883`.

**How it showed.** Five of the benchmark's checks failed in regions that no fault had touched: two near 869 s, and one each near 1,537, 2,667 and 3,089 s. The report gave only their regions and seconds.

**Cause.** A node asks each client for a new connection after 2.5 to 5 minutes, and goes on answering on the old one. The generator takes 5 to 10 ms to make the change, and holds its ordinary checks meanwhile. But a new-enemy check, which is for one particular node, looked only for a usable connection. It found none, and was counted as `UNAVAILABLE` without being sent.
A run has one connection to each node. Only seeds that send single checks take that path, and seed 107907, whose hour had no such refusal, uses the Go client.

**How we know.** The run's logs cannot prove it for each of the five, since nothing recorded a failed check's node or class. They do rule out a check that waited: no node of those regions logged a slow check that failed, or stopped serving. None of the run's other calls, which use grpc-go, was refused without an excuse.
Two of the four moments came about 5 s after an isolated leader had returned, and one just after a handover, which made the log the first suspect. But the faults come every 14 s, so every moment is near one.

A build whose connections last 5 to 10 s then ran the same seed for 90 s, under `lossy-voter`, with about 180 changes of connection.

| Generator | Checks that failed |
|---|---|
| Before | 8. Each was a new-enemy check, and failed within 0.3 ms |
| After | 0 |

An ordinary hour has at most about 240 changes, which at that rate give 10 such failures, before those that restarts prevent or faults excuse.

**Fix.** Such a check waits for the new connection, as the others do, and is then sent and judged. It still fails if that connection cannot be made. No rule, limit or rate changed. A run now also writes `failed-checks.log`, with each failure's node, class, code and time.

**Cost.** None.

**Test.** `TestANewEnemyCheckWaitsForAConnectionThatIsBeingReplaced` fails without the fix.
