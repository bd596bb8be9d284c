# Large writes to one object starved the others to it

State: fixed. Caused in the work on the fourth version by [the fix of X36](object-past-its-limit.md). de224f49 has it for an object near its limit, and for writes of over 4 MiB.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** Ten writes a second of 300 KB went to one nearly empty group. Over half of the one-row writes to that group failed after 15 s, and large ones hung. Deletions, and other objects, were not delayed.

**Cause.** Any write that added 256 KiB claimed the whole object, so that writes in flight could not pass its limit together. They then went one at a time.

**Fix.** It claims the object only if 64 writes like it would reach the limit.

**A second fix.** A write of over 4 MiB still made that claim on an empty object. But only other large writes can take an object past its limit with it. From format 5 the claim is `change.Crowds`, which only another write with the same claim falsifies, so it holds up no small one.

**Cost.** Such large writes to one object still go one at a time, and before format 5 they hold up small ones as they did. Writes that make no claim [share the object's margin](object-past-its-limit.md).

**Tests.** `TestAWriteClaimsAnObjectOnlyIfAFewLikeItWouldFillThat` fails without the first fix, and `TestALargeWriteHoldsUpNoOtherToAnEmptyObject` without the second.
