# A shared load committed the rows of another key, even a revoked one

State: fixed before any release had it.

**Found by** a reviewer (a model), reading the loads that are sorted once.

**How it showed.** One key offered part 2/2 of a named load, and was then revoked. Another key's machine committed those rows with its own.

**Cause.** Keys with the same types shared their boards, while a commit is authorized and audited as its caller's alone.

**Fix.** A board's name depends on the key's name too. So all the rows are the committing key's, and revoking it stops the commit.

**Cost.** The machines need the same key, though each may have its own secret. One with another key waits, and its message says so. Refusing it would let any key block a load whose name it knows.

**A second way.** Revoking one of a key's secrets, or narrowing its access, left its offer standing for a minute. An offer now bears a digest of its line in the key file, and the first machine is given it only if its own node still has that line.
Once the commit has begun, only revoking the first machine's secret stops it.

**Test.** `TestOnlyTheKeyThatCommitsASharedLoadCanAddToIt` and `TestAnOfferGoesWithTheSecretThatMadeIt` fail without the fixes.
