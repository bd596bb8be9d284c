# Replacing a lone voter forgot its idempotency keys

State: fixed. A gap in the fix of X7.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** With no fault, `pemba voter add --replace` lost the keys on disk in 4 of 12 runs, and 40 retries granted 40 revoked users again.

**Cause.** The new voter counted itself towards a majority of members among which it was not yet, so one failed call made it settle for nothing: see [refill-forgets-keys](refill-forgets-keys.md). And nothing made the old voter's removal wait for the copy.

**Fix.** Only a member may settle. Voters report that they lack keys, and no voter that is up is removed while another does. Status shows a voter that is copying as not serving, so that an operator does not empty the next disk yet.

**Cost.** A swap or a removal takes as long as the copy.

**Test.** `TestAVoterLeavesOnlyOnceItsKeysHaveBeenCopied` and `TestAVoterThatCopiesKeysIsNotCalledSound` fail without the fix. The tester's script was not run again.
