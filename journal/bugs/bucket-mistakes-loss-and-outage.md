# In a bucket, a lost manifest passed for an unfinished base, and an outage for damage

State: fixed.

**Found by** readers (models), as leads.

**How it showed.** With SeaweedFS, a backup's last moment was a base that no changes led to, as after a gap. When its manifest was removed, a restore gave the earlier moment with no warning, and so lacked a revocation.
When a balancer answered 404 for that base's files, the restore advised an `--until` that loses the rest. By a reading, a follower set such a base aside for good.

**Causes.** Only the manifest said that a base was finished. And every failure to read a file counted as damage.

**Fix.** A base in a bucket gets an empty object, `finished`, after its manifest, and loses that first when it is removed. A failure that may pass, and has outlasted its tries, is now an outage. That ends a restore with its own error, and a follower looks again later.
A second copy of the manifest would have hidden the loss, where a disk's backup reports it and takes a new base.

**Cost.** One more object for each base. Bases that version 7 wrote lack it until they are replaced.

**Test.** The case "a lost manifest, and a failure that may pass" of `TestBackupsInABucket`. The follower's handling of an outage has no test.
