# A node that lost one of Pebble's journals started, and allowed a banned user

State: fixed. It has no number.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With the older of two `*.log` files removed or emptied, a node started healthy, without an import of bans or with an earlier schema. `pemba serve` without its newest journals forgot every write since its last flush (the script `serve-journals-lost`).

**Cause.** Pebble replays whichever journals it finds. The applied revision is written again at every sync, so it was in the newer one, and what is written once was gone.

**Fix.** The seal lists each journal from its creation, and has a checksum of its size and ends once it is closed. A journal is durably unlisted before Pebble removes or reuses it. A start that misses one, or finds it changed, reports corruption, for a node and for a voter. After a crash the last journal must exist but may be of any length: cutting it then is putting the disk back in time.
The seal is read under Pebble's lock, so that a second start on a live directory cannot take it for damaged (`TestADatabaseThatIsOpenIsNotJudged`).

**Cost.** Three more syncs each time Pebble begins a journal, which [run beside its own](large-write-slow-syncs-refuse.md). Removing a journal that Pebble had finished with, and kept for reuse, may now count as damage too.

**Test.** `TestALostOrCutJournalIsCorruption` fails without the fix.

Both scripts pass.
