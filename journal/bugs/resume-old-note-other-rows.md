# `import --resume` committed a run of 0d57b4c again, if its rows had moved

State: fixed where the run's note is there. No fix is possible without it.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** 0d57b4c's `pemba import --overwrite` committed, and was killed before it heard so. A user was revoked. After the upgrade, `--resume` with the same rows in another order gave the access back.

**Cause.** An old note says that a commit was sent, but not under which name. The name was worked out from the present rows, in their order, and when the cluster did not know it the run went on.

**Fix.** The run fails instead, and says why.

**Cost.** A run of an earlier release that had sent its commit in vain cannot be resumed after the upgrade, and must be made again.

**What stays.** With no note, there is only the cluster's list of names. 0d57b4c's are hashes that depend on the order, so nothing in them matches the same rows in another. Nor can any name match [rows that differ](resume-reordered-without-note.md).
To refuse every resume that has no note would stop each job that always passes `--resume`, such as one in a container that may be restarted.

**Tests.** `TestAReleasedRunInDoubtIsNotCommittedAgainInAnotherOrder` fails without the fix, and the script passes. `TestAReleasedRunWithoutItsNoteIsNotCommittedAgainInAnotherOrder` is expected to fail.
