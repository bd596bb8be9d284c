# A backup that was written over the folder of `pemba serve` needed no promotion

State: fixed.

**Found by** an independent tester (a model), trying [an earlier fix](client-follows-copied-folder.md), whose file has the design.

**How it showed.** A new proxy allowed a revoked user, after the files of a running server had been copied and were later copied back in place.

**Cause.** The file that tells a copy was made anew only at a start, so the backup's was the same as the present one.

**Fix.** It is made anew every 5 s, and at a stop. A crash within 5 s of the backup still hides it.

**Test.** `TestAPrivateVoterRenewsItsBirthFileAsItRunsAndAsItStops`. The tester's script passes.
