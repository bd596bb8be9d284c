# `pemba schema plan` missed a removed type of subject

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** The new schema dropped `definition service {}`, which no stored row named. The plan exited with 0, and checks of a service then failed.

**Cause.** Only relations and permissions were compared by name.

**Fix.** Types are compared too. A form of membership that calls could assume, and no longer can, is also reported as a change.

**Test.** `TestAPlanSeesChangesThatNoStoredMemberShows` fails without the fix.
