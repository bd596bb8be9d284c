# An object that was too large stays refused after its rows have expired

State: open. It is a cost of the fix of [large-object-takes-all-memory](large-object-takes-all-memory.md), so de224f49 does not have it.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** A node with 420 MiB refused the checks of an object with 95 MiB of parents, as the manual says. All the parents then expired, and a check was still refused 100 s later. After deletions, refusals lasted from 25 to 69 s on busy cores.

**Cause.** A read is charged by the size of the object's rows on disk, and expired rows stay there until they leave the `history`. The delay after deletions was not traced.

**Attempts.** A refusal now asks for a merge, which ends it within seconds for deleted rows on an idle node. Nothing has been built for expired ones. The fix stays, since the old fault could end the whole process.

**Test.** `TestAListThatWasTooLongForItsNodeIsReadSoonAfterItsRowsExpire` is expected to fail.
