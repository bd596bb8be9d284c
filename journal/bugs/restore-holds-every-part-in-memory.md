# A restore from a bucket held a piece of every part in memory

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools, with a mock bucket.

**How it showed.** A backup of 400 MB in 32 parts took 1,130 MiB to restore, against 360 MiB from a directory. By that rule 256 large parts would take over 8 GiB.

**Cause.** A restore opens every part before it begins, so that a missing one changes nothing. An open object keeps its last piece, of up to 32 MiB.

**Fix.** A part gives up its piece once it has been opened, and whenever it has been read to its end. Closing it instead would have let a running backup remove a file on disk from under the restore.

**Cost.** Each part's first piece is fetched once more, and again for each further pass.

**Tests.** `TestAReleasedObjectIsFetchedAgainUnlessItWasReplaced` covers the release. Only the tester's script measures the restore's memory.
