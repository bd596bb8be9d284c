# Large writes to one object starved the others to it

State: fixed, but for an object near its limit or writes of over 4 MiB. Caused in the work on the fourth version by [the fix of X36](object-past-its-limit.md), and never released.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** Ten writes a second of 300 KB went to one nearly empty group. Over half of the one-row writes to that group failed after 15 s, and large ones hung. Deletions, and other objects, were not delayed.

**Cause.** Any write that added 256 KiB claimed the whole object, so that writes in flight could not pass its limit together. They then went one at a time.

**Fix.** It claims the object only if 64 writes like it would reach the limit.

**Cost.** About a hundred writes of nearly 4 MiB, all in flight to one object, could now use up its margin. That was not tried.

**Test.** `TestAWriteClaimsAnObjectOnlyIfAFewLikeItWouldFillThat` fails without the fix. `TestALargeWriteHoldsUpNoOtherToAnEmptyObject` is expected to fail.
