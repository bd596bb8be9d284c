# A warming node takes no check that it cannot finish

## The problem

A starting node fails health checks, but it answered any client that asked. [The script of events](events.md), with `DIRECT=1`, shows what that cost a client that makes no health checks. Two one-thread nodes had 5 million tuples each, and 40,000 checks a second between them, on a busy machine. Each row is one run.

| Event | Before | After |
|---|---|---|
| A node is killed, and restarts 5 s later | 603,370 checks failed. It was healthy 38 s after its start | 377 failed, all in the second of the kill. Healthy after 3 s |
| A node restarts with an empty disk | 262,297 failed in the 17 s until the run ended. It was healthy long before it had its slots | 548 failed, all in the second of the kill. Healthy after 39 s, with its slots |

The first was a trap that held itself shut. Checks read from the disk, so they took the whole core, and the loading that would have ended that got only its least share.

## The options

| Option | Verdict |
|---|---|
| Refuse checks at once while warming | It warms quickly, but the client still loses its share for that long |
| Hand each check to a warm peer | By reading, a hand-over costs both nodes as much as dozens of checks. It would overload the peer too |
| Do not listen until warm | Probes use the same port, so a supervisor would kill the node |
| **Withhold HTTP/2's settings** | Chosen |

A gRPC client sends no call on a connection until it has the server's settings, and meanwhile uses its other connections. HTTP's clients send their request at once, and that ends the withholding, so probes are answered. It costs a warm node nothing. Only grpc-go and the benchmark's client were tried.

A client that has only this node waits instead, and a large node warms for minutes. So the node withholds for only 10 s, and then answers slowly as before. If that overloads it, it asks its clients to leave, and withholds until it is warm.

An emptied node had also called itself healthy as soon as it had a skeleton. It then got its full share as an owner, even from the proxy, and fetched every list from the other cell. It now waits for its slots, unless it has had to turn to another region for them, or has failed to get them. Then nobody nearby could do better.

**Tests.** `TestAnEmptiedNodeIsSparedWhileAnotherCellHasItsSlots` and `TestAWarmingNodeThatIsOverloadedSendsItsClientsAway`.
