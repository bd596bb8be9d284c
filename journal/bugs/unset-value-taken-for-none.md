# An unset time widened an undo, and an unset folder put the data in the working directory

State: fixed. It had no number, and is of the same kind as [X70](empty-value-widens.md).

**Found by** an independent tester (a model), as two leads. Another showed the first on the real programs, and that script passes.

**How it showed.** Go and .NET print an unset time as `0001-01-01T00:00:00Z`. With that for `--until`, an undo went on to the present, and with it for `--as-of`, a backup saved the newest snapshot.
`pemba serve --data "$DIR"` with `DIR` unset kept its data in the working directory, so a start from elsewhere found none.

**Cause.** That time is also how the program says "no limit", and an empty path is a relative one.

**Fix.** A time that was given is never the zero time, so those two commands fail as for any time before the history. `serve` refuses an empty `--data`. For `node` and `voter` an empty one is the default, which does not follow the working directory.

**Cost.** Whoever ran `serve` with an empty `--data` must give `.`.

**Tests.** Two cases of `TestAuditAndUndo`, and `TestServeRefusesAnEmptyDataFolder`, fail without the fix.
