# One recent time had two snapshots

State: fixed.

Found by an independent tester (a model).

**How it showed.** With slow disks, `pemba token --at` of the present gave a snapshot that lacked a revocation. Asked again for the same time, it gave one that had it.

**Cause.** The node took its newest snapshot, though a write that bore an earlier time was still being committed. `pemba backup --as-of` chose in the same way, so the parts of one backup could differ.

**Fix.** `proved.Source.Past` waits until the log has committed a later time.

**Cost.** A time of the last half second waits for the log's next tick. While the log's clock is over 5 s short of the time, the call is refused as unavailable. It used to be given the newest snapshot.

**Test.** `TestATimeThatHasJustPassedHasOneSnapshot`.
