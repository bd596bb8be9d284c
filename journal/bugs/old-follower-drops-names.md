# A continuous backup that was left on the old program lost the names of imports

State: the missing step and the silence are fixed. A backup that the old program takes still [lacks the names](restore-forgets-names.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** After an upgrade by the manual, `pemba backup --follow` still ran the fifth release. Once a named import's change was pruned, a restore lacked its name and did not say so. The job's repeat undid a revocation.

**Cause.** The old program's bases have no names, and no step of an upgrade restarted it. The restore warned only if a base itself said that it lacked some.

**Fix.** Both kinds of upgrade now have that step, and a restore warns of every base that has no names.

**Considered.** Nodes could refuse the old program at format 5. It would then end in the middle of an upgrade, and a restore would lack every later revocation, which is worse.

**Test.** `TestARestoreSaysIfItsBackupLacksTheNames` fails without the warning.
