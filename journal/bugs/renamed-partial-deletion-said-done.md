# A renamed client was told that its half-finished deletion was done

State: fixed.

**Found by** an independent tester (a model), working on the fix of [old-backup-takes-quiet-client-for-new](old-backup-takes-quiet-client-for-new.md).

**How it showed.** The backup had only a deletion's first round. Its repeat under another name was refused with "If this is its retry, it is done", and seven of nine grants stayed.

**Cause.** The error spoke of one request, and read as if it spoke of the job.

**Fix.** It and the manual now say that a partial deletion may have left rows, and goes on under a new key. The refusal itself is meant.

**Test.** `TestARenamedClientsRoundsAreNotAppliedAgainAfterARestore` looks for those words.
