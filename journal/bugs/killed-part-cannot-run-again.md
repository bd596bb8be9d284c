# A killed part of a divided backup could not be run again

State: fixed. I23.

Found by an independent tester (a model), working on backups.

**How it showed.** After a SIGKILL, the same command was refused with "a backup needs a directory of its own".

**Cause.** The part's directory had to be new, and only an orderly failure removed it.

**Fix.** A run locks the part's directory, and empties it unless it has a manifest.

**Considered.** A temporary name for each run needs no lock, but leaves each killed run's rows on the disk.

**Cost.** None.

**Test.** `TestAKilledPartCanBeRunAgain`.
