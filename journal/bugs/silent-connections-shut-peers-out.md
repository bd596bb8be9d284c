# Connections that sent nothing shut peers out of a voter or a node

State: fixed, but for connections that send a byte from a peer's own host, or from very many hosts.

**Found by** an independent tester (a model), as a lead from reading the code. The test below confirmed it.

**How it showed.** With 1,024 connections open to a process's own address, and no credentials, every new connection from a peer was closed. Each holds its place for 5 s, and can be opened again.

**Cause.** The bound on connections that have yet to show credentials turned the newest away.

**Fix.** A newcomer takes the place of the oldest that has sent nothing, or else of one from a host with over twice as many as its own (`mesh/lobby.go`).
Always closing the oldest was rejected, since more than 1,024 real peers that connect at once to a busy voter would then keep each other from finishing.

**Cost.** A pass over at most 1,024 entries for each connection.

**Test.** `TestConnectionsWithoutCredentialsShutNoPeerOut` failed before the fix, in both cases. `TestConnectionsThatStallOnAPeersOwnHostDoNotShutItOut` is expected to fail.
