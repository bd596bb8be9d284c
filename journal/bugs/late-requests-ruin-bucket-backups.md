# A request that reached a bucket late ruined a backup

State: fixed, before any release.

**Found by** an independent tester (a model).

**How it showed.** A follower was killed while its write of a new file of changes was held up. Its successor went on in the old file, the write then arrived, and nothing after it could be restored. Separately, a removal that had timed out arrived after a backup had succeeded, and took its relationships.

**Cause.** The condition of a new name is only that it does not exist, and the successor never took that name. Removals have no condition, and a backup began by removing the names that it was about to write.

**Fix.** A follower that takes over gives the last file new bytes, so that it has a new version, and begins the file that its predecessor might have. No name is removed that may be written again: leftovers are written over, and an unfinished base is removed only once a newer one is whole.

**Cost.** A single backup that fails leaves its objects, and the next run waits 10 s for its lock.

**Test.** `TestBackupsInABucket` holds back each kind of write, and fails on any removal in a single backup.
