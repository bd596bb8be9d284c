# `voter add --replace` with a misspelt name looked like a finished swap

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The new voter was already a member. `pemba voter add d-log --replace c-lgo` said only that d-log is a member, while c-log still voted. An operator who then stopped c-log could lose no other voter.

**Cause.** The log keeps no list of past members, and the repeat of a swap must succeed, so an absent name passes for one that has left.

**Fix.** The command says that the log had no voter of that name, and that none has left now.

**Cost.** One more call to each voter. The exit status is still 0, so a script cannot tell by that.

**Test.** `TestAddingAVoterSaysIfThereWasNoneToReplace` fails without the fix. The tester's script passes.
