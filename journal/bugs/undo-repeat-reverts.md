# Repeating an undo by age undid the undo

State: fixed. X67.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** `pemba undo --since 30m --apply` was repeated after a timeout, as the manual advised. The bad grant came back.

**Cause.** The age was turned into a time afresh, so the period slid past the bad write and on to the undo's own.

**Fix.** The command says that its period slides. Such a period is applied only if the whole trail has one matching write, and that is no undo. Otherwise the node lists the changes, and asks for their tokens.
Leaving undos out of a selection by time was considered, but then the printed tokens would have selected more than the preview showed.

**Cost.** On a cluster in use, an undo by age now nearly always takes a second command. An older `pemba` command does not say that its period slides, so it is only held to one write in the period.

**Tests.** `TestRepeatingAnUndoByAgeChangesNothing` and `TestAnUndoByAgeDoesNotSlideOnToARevocation` fail without the fix. The script passes.
