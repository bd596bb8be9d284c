# With TLS, many clients' censuses jammed each other after a restore

State: fixed. It came with [another fix](stray-taken-for-successor.md), so no release has it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** 200 clients took 45 s to follow a restore.

**Cause.** Each made 16 connections at once, and gave them about a second. A node takes 250 handshakes a second for each thread, so most were late. Silence counts against a restore, so each client began again.

**Fix.** The census of a restore makes [four connections at a time](censuses-in-step.md), and gives each 5 s. It outlives the try that began it, and all keys share it. After a cold start silence does not count, so that census still hurries.

**Cost.** Following a restore takes four rounds of connections, with pauses. The handshakes themselves remain, so the tester's script, with 250 clients and RSA, still takes 13 s. After a cold start, the tester's 250 clients with TLS took 19 s to move on three shared cores, where the fifth version's took 3 s.

**Test.** `TestClientsFollowARestoreThatTakesConnectionsSlowly` fails without the fix.

[Declared succession](../succession.md) has since replaced this code, and renamed its tests.
