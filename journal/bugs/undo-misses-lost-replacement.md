# Undo gave back a grant whose replacement had been lost

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools. Only the bug's name survived, so the cases below were found again from the code, and shown on the real programs.

**How it showed.** Ana was changed from viewer to editor, and lost that role. `pemba undo --apply` made her a viewer again, and said "skipped 0", if the role had expired,
had been shortened, lay outside `--object`, or had been hers before the change. If it had been given a condition, `--allow-skips` skipped only the role.

**Cause.** The rule saw one way to lose a replacement: a later delete of a row that was itself being undone. Nor did the write depend on any row outside its own part.

**Fix.** A replacement is held to the same rule as the row itself, and may not have expired. It is any row with the same object or subject that a selected change set, within the filter or not, and chains are followed.
Any later removal or limit of another role of that subject on that object contests the row too. The undo's write depends on all of these, so one that races it is seen.

**Ruled out.** Letting every later removal from the same object, or from the same subject, contest a row would leave nearly nothing of a large deletion to undo on a cluster in use.
A bad write that gave a whole list an expiry must still be undone once that has passed, so rows that were altered side by side do not count as each other's replacements, [unless one gained and the other lost](undo-ignores-widened-replacement.md).
Making the write conflict with a replacement's expiry would let steady expiries starve it, so expiry is judged at the snapshot of the attempt that commits.

**Later.** A role that Ana had before the change, and that then merely expired, still did not count. No record marks an expiry, so the undo now reads her other relations on that object that can expire, as of the change and again now.
That costs one more read for each such relation of each row that is put back. `TestAnUndoBringsBackNoGrantOnceAnEarlierRoleHasExpired` fails without it, and the model has the rule.

**A race, in a large undo.** Past 1 MiB of names the write depends on lists, which a racing deletion that finds nothing does not change. That matters for a replacement which the selection itself has removed.
If [any replacement](undo-part-misses-deletion.md) is left unnamed, the write now also reads `change.NoDeletion`, which the filter of any deletion overrules. So such an undo may be made again, and its reservation then holds back all deletions by filter for a few seconds.
To name them all could pass the size of a proposal, and to refuse would stop the undo of any long period with much churn. `TestAnUndoWithTooManyReplacementsToNameSeesADeletionThatFindsNothing` fails without this.

A grant that only an unselected write made is [another bug](undo-of-half-a-transfer.md).

**Cost.** More rows are skipped. With `--object` or `--subject`, an undo that puts rows back reads its part of the log twice. One of more than about 30,000 rows depends on whole relations of their type,
so after two lost attempts, writes to those wait for the next. Beside 490 such writes a second, with 400 ms of added lag, undoing 90,000 rows took 20 s in place of 9, and the slowest write took 3.8 s.

**Tests.** `TestUndoFollowsItsRule`, whose model now has expiry and `--subject`, `TestAnUndoBringsBackNoGrantWhoseReplacementWasLost`, and two races in `TestAnUndoThatCommitsAfterARivalHasSeenIt` fail without the fix. The script passes.
