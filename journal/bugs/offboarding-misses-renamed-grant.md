# The guide's offboarding missed a grant that its rename moved

State: fixed. Caused in the work on the fourth version by the fix of [offboarding-lifts-bans](offboarding-lifts-bans.md), and never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A job deleted the new name, the rename moved the grant there, and the job deleted the old name. Or the job died in between, and its second run was replayed under the same key. The user kept access.

**Cause.** The recipe deletes one relation at a time. The guide gave no order, and the key did not change when the direction of the rename did.

**Fix.** The guide gives the order, and the key holds the name that is being shared under.

**Cost.** A job that is run again after that release deletes again.

**Test.** `TestAnOffboardingThatIsRunAgainAfterARenameFindsTheMovedGrant` fails without the fix.
