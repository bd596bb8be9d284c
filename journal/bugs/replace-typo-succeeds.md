# `voter add --replace` with a misspelt name looked like a finished swap

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The new voter was already a member. `pemba voter add d-log --replace c-lgo` said only that d-log is a member, while c-log still voted. An operator who then stopped c-log could lose no other voter.

**Cause.** The log keeps no list of past members, and the repeat of a swap must succeed, so an absent name passes for one that has left.

**Fix.** Each member records whom it replaced, and only that name passes for a repeat. If the old voter is still there beside a new one that is a member already, the error names `pemba voter remove`.

**What failed.** The first fix only added a sentence, with exit status 0, which a script could not tell from success.

**Cost.** The repeat of a swap that the fourth release finished is refused, since that kept no record. So is any repeat while a voter of the fifth leads, since that does not tell it, as an independent tester (a model) found.
Nothing then tells a repeat from a misspelt name, so the refusal stays.

**Test.** `TestOnlyTheRepeatOfASwapSucceedsWithoutAVoterToReplace` failed before the fix.
