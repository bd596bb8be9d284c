# Far regions trailed a new leader for three seconds

State: fixed for checks. It has not been run again on real machines, and one run on crowded cores still refused some writes.

**Found by** [the peak on real machines](../where-the-time-goes.md#faults), when the leader was killed.

**How it showed.** Checks with fresh tokens took about 1 s in the regions farthest from the new leader, for three seconds, and a node refused some writes. No answer was wrong.

**Cause.** The links between followers are idle, so their receive buffers have Linux's first size, which allows about 85 KB in a round trip. Linux raises that only after it has been filled, which took a second at 150 ms.
BBR took that window for the link's speed, ended its start at 1.6 MB/s, and then sped up by a quarter at a time. The nearer voters made a majority meanwhile, so the far ones fell over 2 MB behind.

**A wrong guess.** We had suspected the new leader's paced start of being too slow. It was faster than the link. [The journal](../voter-failover.md#the-receivers-window) has the figures.

**Fix.** The receiver of each stream of the log makes room for 2 MiB when the stream opens (`mesh.Stream.ExpectBurst`).

**Tests.** `scripts/measure/failover.sh` shows it, with the kernel's TCP. `pemba local` and the simulation cannot, since neither delays the packets of a real connection. `TestAWidenedWindowHasRoomAndStillDeliversOneByte` checks what the kernel does with the request.
