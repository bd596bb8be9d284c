# A proxy sent nearly every write twice once writes queued

State: fixed.

**Found by** an independent tester (a model), trying [an earlier fix](paused-sender-misses-hang-up.md), whose file has the design.

**How it showed.** On a link of 1 MB/s, 25 writers got 22 writes a second, against 40 through version 7's proxy.

**Cause.** A first try had a fixed 250 ms to reach its node.

**Fix.** That limit follows what writes have lately taken. The same link then gave 30 a second, on crowded cores.

**Test.** `TestAProxyDoesNotSendEveryWriteTwiceOnASlowWay`. The tester's script passes.
