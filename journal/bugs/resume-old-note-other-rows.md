# `import --resume` committed a run of 0d57b4c again, if its rows had moved

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** 0d57b4c's `pemba import --overwrite` committed, and was killed before it heard so. A user was revoked. After the upgrade, `--resume` with the same rows in another order gave the access back.

**Cause.** An old note says that a commit was sent, but not under which name. The name was worked out from the present rows, in their order, and when the cluster did not know it the run went on.

**Fix.** The run fails instead, and says why.

**Cost.** A run of an earlier release that had sent its commit in vain cannot be resumed after the upgrade, and must be made again.

**Without the note** there was only the cluster's list of names, which are hashes of rows. Nothing in it matches rows that differ, or 0d57b4c's in another order, so `--resume` committed those again.
Now it refuses when it has no note. That alone would stop each job that always passes `--resume`, such as one in a container, so `--id NAME` names a run, and the cluster commits a name once whatever its rows.

| Choice | Why |
|---|---|
| The name takes the content's place in a load's id, and a hash of the rows takes the run's | The store and the validators already refuse a second load by that prefix, so the log's format is as it was. A node of 0388a78 leaves the hash out, and a repeat then fails in place of succeeding |
| A repeat with other rows fails | To succeed would bring back [resume-reports-success](resume-reports-success.md) |
| A named run is always staged | Two small commits exclude each other only by a row that they share |
| A run that fails before it stages anything now leaves its note | It let a small file be mended and resumed. That proved unsafe, and is now refused (below) |

The guess was that this would retire nearly all of the older guards. It retired the search for earlier releases' names and paths, and the questions to the cluster about each replaced run: those cases are now refused.
The rest had to stay, because a run with no name can still find [another job's note](resume-shared-note.md), and the tests of that fail without them.

**Another job's note.** At first, rows that were new to the cluster were taken for the mended rows of the last run here that had failed. So a job that had committed elsewhere, and whose rows had since changed, committed again under any such note.
`TestAnotherJobsNoteCommitsNoChangedRows` showed the revocation undone. The note must now bear the rows out.

| Option | Result |
|---|---|
| Resume only rows whose commit the note has sent | It leaves no gap. But a run that is killed while it stages has not read all its rows, so no large import could be resumed without a name |
| Require a part that the note's first run staged, and with `--overwrite` every one, and no other commit | Chosen. Without `--overwrite` a staged row may need mending, and a second commit fails at any row of the first that is left |

Parts that a resumed run stages are marked, or a refused run would vouch for its own repeat. The cost is that a run that staged nothing must be made again without the flag.

**Parts in common.** That still let another job's note pass if the parts that it had staged were among the resumed job's. A tester showed it with two piped jobs and `--overwrite`.
A note now has a checksum of its run's files. With `--overwrite`, rows that it has not sent must come from those very files, so a pipe or a mended file needs `--id`, or a new run.
The cost is that a run with no name reads its files once more. `TestPartsInCommonDoNotMakeANoteThisJobs` shows both refusals.

**A mended file.** Without `--overwrite`, changed rows were at first refused only if an earlier run here had committed one of their parts. A job could still commit twice if all the rows that it repeated had been deleted, its input had changed,
it had run elsewhere or shared no part with its first run, and another job's note had one of its parts. Nothing in the files or the note tells that from a mended file.
But the cluster can show that a job has never committed: if each of its loads is one that this machine has seen finish, under other file names or a name. Only then are changed rows resumed.

| Option | Result |
|---|---|
| Refuse all changed rows | Sound, but it refuses the first load of every cluster, which is the usual case, for nothing |
| Refuse after any earlier commit with these file names | It was tried once and dropped, since a nightly job could then never be mended without sending everything again |
| That, and any load from elsewhere too, but let the next new run keep the staged parts | Chosen. A new run is the user's word that the rows are wanted, and parts are known by their content, so to reuse them is always safe |

The error at a bad row asks the cluster, and advises `--resume` only if that will be taken. The cost is that a program which passes the flag whatever the error says may be refused, and that a failed run takes up to 5 s longer to end if no node answers.
`TestAJobFromElsewhereWhoseRowsAreAllGoneIsNotTakenForAMendedOne` fails without this, and `TestAMendedRunThatFollowsItsAdviceSendsOnlyWhatIsMissing` covers the advice.

**Tests.** `TestAReleasedRunWithoutItsNoteIsNotCommittedAgainInAnotherOrder` and `TestARunWithNoNoteAndNoIDIsNotResumed` fail without the refusal.
`TestANameIsCommittedOnceWhateverItsRowsAndNotes` and `TestRacingRunsOfOneNameNeverBothCommit` cover names. The second fails if the validators are given the id with its hash of rows.
