# Checks stop while most voters' disks are full to the last byte

State: fixed for as long as the journal has room. Beyond that it is open, and `TestChecksGoOnWhileTheVotersDisksAreFullToTheLastByte` is expected to fail.

**Found by** the developer who made [full disks wait](full-disk-ends-process.md), on real processes.

**How it showed.** Another program takes every free byte of most voters' disks, or of the disk of `pemba serve`. Writes were refused at once. Checks went on for 15 to 20 s, and were then refused until there was room.

**Cause.** A proof of freshness needs a recent commit, and a commit needs a write to the journal. We had taken that for the whole cause, but the journal has room set aside. A dump of the goroutines showed the real one.
Every 20 s a voter that is short of space frees what it has cut, for which Pebble begins a new journal. That waited for room, and all commits with it.

**Fix.** A voter frees nothing while under 64 KiB are free. A journal that is begun on a nearly full disk sets aside up to 1 MiB, where it had none.
That uncovered a second wait: after a minute, a keyed write waited until the index of keys could be written. It is now refused for want of space.

With `pemba serve` on 300 MiB of memory, a schema with expiry, and a program that took every byte each 50 ms, plain and fully consistent checks were answered for all 150 s of one run. Every write was refused at once, and the first after there was room was saved.

**What is left.** The log stops once Pebble needs its next journal, which is when its write buffer is full. We estimate minutes for a process that has just started, and hours for most others, but it can be at any moment. A file system that copies on write may set no room aside at all.

| Option for that | Verdict |
|---|---|
| Prove freshness without a commit, if the schema has no expiry | Raft allows it. But late writes, the grace of keys and a node's departure all take a fresh node's newest time to be recent, and each would need a second proof. Not built |
| A ballast file that the journal draws on | The other program, and the voter's own flushes, race for each piece that is freed. Not built |

**Tests.** `TestALogKeepsItsJournalWhileTheDiskIsFullToTheLastByte`, `TestAJournalSetsALittleAsideOnADiskThatIsNearlyFull` and `TestChecksGoOnAndWritesAreRefusedWhileOnlyTheJournalHasRoom`.
