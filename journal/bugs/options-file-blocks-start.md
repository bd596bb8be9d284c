# One flipped bit in Pebble's OPTIONS file kept a process from starting

State: fixed. X116.

**Found by** an independent tester (a model), working on damaged disks.

**How it showed.** With a bit flipped in the name of the comparer, every start of a node or a voter failed, and nothing said what to do.

**Cause.** Pebble refuses to open if that file disagrees with its options. The file has no checksum, and the error was not taken for damage.

**Fix.** A file that Pebble would refuse is removed first. It holds no data, so that is better than setting the store aside, above all on a single node. It cost nothing.

**Test.** `TestDamagedOptionsLoseNothing` fails without the fix.

The script passes.
