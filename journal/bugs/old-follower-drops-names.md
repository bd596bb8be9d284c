# A continuous backup that was left on the old program lost the names of imports

State: fixed for imports after the upgrade. The old program's bases still [lack the earlier names](restore-forgets-names.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** After an upgrade by the manual, `pemba backup --follow` still ran the fifth release. Once a named import's change was pruned, a restore lacked its name and did not say so. The job's repeat undid a revocation.

**Cause.** The old program's bases have no names, and no step of an upgrade restarted it. The restore warned only if a base itself said that it lacked some.

**Fix.** The old program saves the changes as they come, names included, and removes them only once it has a later base. So at format 5 a cluster that has any names refuses it such a base. It logs the cause, and goes on following.
Both kinds of upgrade now have the step, and a restore warns of every base that has no names. Those two alone left the tester's script failing.

**What is left.** It is still given its first base, and one after a gap, since it would otherwise save nothing.

**Cost.** Until it is restarted, its directory grows without bound. If that fills its disk it ends, and status then fails.

**Considered.** Nodes could refuse the old program its changes too at format 5. It would then end in the middle of an upgrade, and a restore would lack every later revocation, which is worse.

**Tests.** `TestAnOldFollowerGetsNoBaseThatWouldLetItPruneNames` fails without the refusal, and `TestARestoreSaysIfItsBackupLacksTheNames` without the warning.
