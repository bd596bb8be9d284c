# An Idempotency-Key lasted six minutes past about 40 writes a second

State: fixed. X7.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** By reading: a voter forgot a key after six minutes once it had 4 million keys, or 512 MiB had been logged since. A later retry was applied again, and could undo a revocation.

**Cause.** Keys were only in memory, and were rebuilt from the log. A day at 1,000 writes/s would be 1.7 GB of memory, and 13 GB of log to read at each start.

**Fix.** Each voter also writes the keys to a Pebble database of their own (`keyindex`), in bulk and off the core. The voter that takes a proposal looks there first, and the leader's memory covers the last minutes as before.
Rows go in two generations, and the older is dropped whole. A row names its epoch, so the key of a lost write is not taken for a saved one.
A voter that is refilled from a snapshot copies another's index, and has that one look meanwhile. Lookups begin with `format.Level3`.

The test also showed that a small voter's bound on keys in memory never applied: an empty table was reset together with its bound.

**Considered.** Higher bounds in memory reach about 185 writes/s. Keeping a day of log uncut needs no copying of keys, but makes a refill as large as the day's writes, and ties the keys' life to the size of the writes.

**Cost.** `BenchmarkIndex`, 8 million keys at 20,000 a second of the log's time, on four shared cores: 33 bytes a key, 20 µs a lookup, and 0.23 of a core on each of five voters. It holds 16 MiB more memory.
A run of 36 million keys did not end within its 200 s, so the cost grows with the index, and we have not measured a whole day at that rate, nor the effect on a real cluster's peak.
[The database has since been replaced](../key-index.md). A day at 20,000 writes/s is 60 GB. At first one generation could take only a tenth of the disk, and keys then went early. [That bound is gone](small-disk-forgets-keys.md).

**Tests.** `TestAKeyThatMemoryHasNoRoomForOutlastsRestarts` and `TestARefilledVoterCopiesTheKeysThatTheLogNoLongerHas` fail with the lookup taken out. `TestEveryKeyIsKeptForADayAndThenItsSpaceIsFreed` covers the day itself. There is no script.

**Not covered.** If no voter within reach has a complete index, as when most lose their disks before one copy ends, a voter takes what a majority has and logs a warning.

## After a restore

State: fixed. CB8, W9.

Found by an independent tester (a model), working on backups.

**How it showed.** The retry of a keyed grant undid its revocation in a restored cluster, if the backup began after the grant, was a single snapshot, was of a cluster that had been restored itself, or had a short `--keep`. It did too if the client's key had another name there.

**Cause.** A base held no keys, and a key is hashed with its client's name.

**Fix and cost.** [Every base and snapshot holds the keys](../keys-in-backups.md), and the names. An older backup says which keys it lacks.

**Tests.** `TestKeysOutliveEveryKindOfBackup`, `TestASnapshotOfThePastHasNoLaterKeys`, `TestEveryKeyIsSavedThoughAVoterFailsBetweenPages` and `TestAKeyHoldsThoughItsClientHasAnotherNameAfterARestore`.
