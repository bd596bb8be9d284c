# A starved node refused checks that its peers had room for

State: fixed on one machine, and still seen on real ones.

**Found by** [the peak on real machines](../where-the-time-goes.md#why-checks-failed), where one such node caused 88% of the direct run's failures.

**Cause.** An ordinary client deals its calls among its connections however they fare. Only a warming node asked such clients to leave.

**Fix.** When a queue stands at its port, which is usually before anything is refused, a node asks up to seven peers about their traffic. If most are better, it sends GOAWAY to its ordinary clients, and withholds its settings from their new connections for 2 s.

| A peer is better if | Otherwise |
|---|---|
| It serves, and has not been behind for 2 s | Load that slows all nodes would move clients round and round |
| It gets three quarters as many calls, or more | A flood that is aimed at one node would be passed on |
| Its port has time for its part of this node's calls | At the start of a flood, the first node to notice would leave |

Only clients whose address also calls a better peer are sent away. Any other may know of no second node, and would get nothing in place of a part.
We chose a fixed 2 s over a time that doubles, because a balancer of connections may send a client straight back, and it then waits that long.

Three one-core nodes had 150,000 checks a second for 7 s, and one was stopped for 27 ms in every 30, for six of those. These are three alternate runs on 32 cores that ran only our benchmarks.

| | Before | With the fix |
|---|---|---|
| Checks failed | 257,187, 95,957 and 270,275 | 184, 0 and 0 |
| p99, ms | Failed | 275, 420 and 350 |
| Times that clients were sent away when the three were offered 1.2 million, and none was stopped | | None |

**What remains.** The node finds out that it is still starved by taking its clients back, so every 2 s some checks take a few hundred milliseconds. It also stays the owner of its slots, and serves its peers' fetches slowly. The runs had cells one node wide, and the benchmark's own client. The simulated test has grpc-go.

**Tests.** `TestAStarvedNodeSendsOrdinaryClientsToItsPeersForAWhile` fails without the fix. `TestClientsMoveOnlyToPeersThatDoAsMuchAndHaveRoom` holds the other side.

**On real machines it did not suffice.** In [one run](../where-the-time-goes-again.md#why-checks-failed), with several nodes of a region starved at once, 2.2% of direct checks failed. The cause has not been found.
In [a later run](../where-the-time-goes-last.md#why-direct-checks-failed) 0.2% failed, and healthy nodes sent their clients away too.
