# On a small disk an Idempotency-Key lasted less than a day

State: fixed.

**Found by** a review (by a model) of the README's known issues. [The first fix](keys-forgotten-early.md) had made this bound on purpose, and nobody had tried to do without it.

**How it showed.** With under 30 MB of a voter's disk for each keyed write a second, keys went early, with only a warning. A later retry was applied again, and could undo a revocation.

**Cause.** A generation of keys ended when it had a tenth of the disk.

**Fix.** That rule is gone, so only age ends a generation. If keys fill the disks, the voters refuse writes as they do for any shortage, and rationed revocations still pass.
A dropped generation now causes a flush. Without one its space would not have come back, since a full disk takes too few writes.

**Cost.** A flood of keyed writes that fills the voters' disks now stops other writes until the disks are enlarged or the keys have gone, which takes up to 51 hours. Checks go on. Before, it silently shortened every client's keys.
By arithmetic, keys take up to 6 MB for each keyed write a second, and revocations at their full ration for two days would take about as much as is set aside for them.

**Tests.** `TestNoLackOfSpaceShortensTheLifeOfAKey` fails without the fix, and `TestAFullDiskGetsTheSpaceOfOldKeysBackThoughNothingIsWritten` without the flush. The first replaces a test that expected the oldest keys to go.
