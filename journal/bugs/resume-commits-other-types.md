# A key that was limited to types committed rows of other types

State: fixed. X83.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** `pemba import --resume` with a key for `note` committed 30,000 `doc` rows that another key had staged. An import stream committed its `doc` rows after its key had lost that type.

**Cause.** A staged part records neither its types nor who staged it, so its id was all that it took. A stream compared only its newest message with the key.

**Fix.** A stream remembers its types, and its key must have them all at the commit. A limited key knows a part by an id that is masked with a keyed hash of its types. To any other key the part is lost, so it is staged again and judged then. That also keeps one key from abandoning another's parts.

**Tried and dropped.** Storing the types with each part would have changed the store and the staging protocol, for the same result.

**Cost.** Resuming with a key of other types sends everything again. The mask waits for cluster format 3, since an older node would not know it.

**Test.** `TestAStreamCommitsNoRowOfATypeThatItsKeyHasLost` and `TestAPartIsCommittedAndAbandonedOnlyWithTheTypesThatStagedIt` fail without the fix. `resume-commits-other-types` and `narrowed-key-commits-import` pass.
