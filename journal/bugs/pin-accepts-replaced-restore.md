# A pinned proxy started on a restore that its own cluster had replaced

State: fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A drill's restore was promoted by mistake, and the real cluster was then promoted in its place, as the manual says. A proxy that was pinned to the real cluster's new ID started while its endpoint led to the drill. It allowed a revoked user, and took writes.

**Cause.** The promotion of a restore replaces the IDs that the original had had when the backup was taken. A running client shows when its ID began, with a token. A pinned client that has just started has none, and was taken to have an ID that is older than any backup.

**Fix.** That is known only of a cluster's first ID. For any other pin, the promotion must have named it (`succession.Identity.Satisfies`).

**Cost.** After a real restore of a cluster that had been promoted before, a client that starts with the old pin is refused until it gets the new one, or the promotion is repeated with `--replaces`. Its error gives that command. A backup that recorded its cluster's ID would spare that, and was not built.

**Test.** `TestAPinnedGroupStartsOnlyWithItsClusterOrASuccessor` failed without the fix, once it had these steps.
