# A schema near 4 MiB could not be backed up

State: fixed. X94.

**Found by.** An independent tester (a model), working on limits and overload.

**How it showed.** `pemba backup` failed with "received message larger than max" on a schema of 3.7 MB, and `pemba import` at 4 MiB.

**Cause.** The commands kept gRPC's limit of 4 MiB for replies, and the schema grows as JSON. The text that a node returns can also be longer than
what was written, since `; ` is put before a closing brace, and would then have been refused by a restore.

**Fix.** The commands take replies of 32 MiB, and those added bytes do not count towards the limit. Imports and restores read the schema as a stored
one, so the limits on new schemas do not stop them.

**Test.** `TestTheLargestStoredSchemaIsBackedUpAndRestored` failed without the fix. See also `TestTheKeptTextOfTheLargestSchemaCompiles`. The script
passes.
