# Connections that sent nothing shut peers out of a voter or a node

State: fixed, short of a flood of whole handshakes.

**Found by** an independent tester (a model), as a lead from reading the code. The test below confirmed it.

**How it showed.** With 1,024 connections open to a process's own address, and no credentials, every new connection from a peer was closed. Each holds its place for 5 s, and can be opened again.

**Cause.** The bound on connections that have yet to show credentials turned the newest away.

**Fix.** A newcomer takes the place of the oldest that has sent nothing, or else of one from a host with over twice as many as its own (`mesh/lobby.go`).
Always closing the oldest was rejected, since more than 1,024 real peers that connect at once to a busy voter would then keep each other from finishing.

**Cost.** A pass over at most 1,024 entries for each connection.

**Test.** `TestConnectionsWithoutCredentialsShutNoPeerOut` failed before the fix, in both cases.

## Stalled handshakes

Connections that each sent one byte, from a peer's own host or from very many, still shut peers out. A newcomer now also displaces one that is waiting for the rest of its first message, or whose sender has been silent for a second since it was answered.
A real peer sends its first message at once, and answers within a round trip. `TestConnectionsThatStallOnAPeersOwnHostDoNotShutItOut` was an expected failure, and `TestAHandshakeThatHasBeenAnsweredGivesWayOnlyOnceItHasStalled` fails without the fix too.

Over 1,024 whole first messages a second, from such hosts, still compete with peers for the places. Until it shows credentials, each looks like one of many peers that connect at once.
