# A demotion outlives the history that made it

State: fixed. A voter stayed unready, and no answer was wrong.

**Found by** `TestEmptyVotersFoundNoClusterBesideADemotedOne`, which failed about once in some hundreds of runs.

**How it showed.** All disks but the demoted voter's were lost, and the loss was accepted. The log went on, but every voter still took the survivor for demoted.

**Cause.** The survivor had only heard of its demotion. A voter gives up such a membership once epochs show that most of its voters have left that history.
The survivor had stopped just before the format rose, so its history had no epochs.

**Fix.** A voter has also left a membership's history if its log ends in a later term, at an index no greater than the membership's.

**Test.** `TestADemotionIsForgottenWhenTheRiseOfFormatIsLostWithIt` stops the voter before the rise, and fails every time without the fix.
