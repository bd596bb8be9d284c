# A check with a token and an assumed relationship waited out its node's lag

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** At a node that was 2 s behind it took 2 s, against 2 ms without the header.

**Cause.** Such a call was never handed to a peer, since a peer is sent no headers.

**Fix.** From format 5 the relationships go with the call, once this node has admitted them for the key. Below that it still waits, since an older peer would ignore a ban.

**Test.** `TestANodeThatIsBehindATokenKeepsAnAssumedBan` fails without the fix.
