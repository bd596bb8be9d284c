# A legal schema ran every node out of memory, at every start

State: fixed. X88.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** A relation of 5,000 types with 100,000 arrows over it, in 1.9 MB, was acknowledged. Every node then needed over 8 GB to apply it.

**Cause.** The plan gave each arrow its own step for each type, and was first built after the commit.

**Fix.** A new schema may have 300,000 parts, where an arrow counts once for each subject of its relation. Counting is linear, and comes before the
proposal. A stored schema is read by `schema.Load`, which has no such limit, and arrows that are alike share their steps, so a cluster that holds this
one starts again. Past 1.2 million steps the fingerprint names a repeated arrow by number. A node keeps only two compiled schemas once their texts
pass 1 MiB,
and callers that need the same one share the work of compiling it.

**Tried, or ruled out.** Building the plan before proposing would take the memory that it is meant to guard, so its size is counted instead.

**Cost.** A stored schema of over 1.2 million steps has another fingerprint than in earlier releases. One whose arrows all differ shares nothing, and
still takes 16 bytes a step; no new one can be written.

**Test.** `TestASchemaMayHaveOnlySoManyParts`, `TestASchemaPastTheLimitsIsRefusedUnlessItWasStored`, `TestFewLargeSchemasAreCached`, and the shapes
`arrows` and `spoiled arrows` of `TestAStoredSchemaIsPreparedInBoundedMemoryAndStillSearchesItsGroups`, which failed on 0d57b4c.
The script passes.

A `pemba serve` of 0d57b4c that had stored the script's schema was killed at 1.2 GB. On the same data, the fixed program answered after 0.6 s, in 149 MB.
