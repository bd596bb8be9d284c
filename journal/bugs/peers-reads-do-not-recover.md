# A panic in a peer's read would have stopped each owner in turn

State: fixed.

Found by a reader (a model), in a review of the design.

**How it showed.** By reading only. No input that panics is known.

**Cause.** The handlers of scans and other reads between nodes did not recover, and a failed read is tried on the next owner.

**Fix.** `mesh.HandleRead` contains a panic, and the store's read-only calls use it, as do the same reads on a node's own disk. The same review found that two callers could race to set a node back from warm, which now only ever stores true.

A later reading found that this had missed the busiest reads of all: the lists that checks fetch, from a peer's memory or from any disk. A panic there now fails only its request. The handlers that copy slots, files and imports take nothing from a client's request, and are left as they were. So are those of homes, which change labels.

**Cost.** None.

**Test.** `TestAPanicInAReadFailsOnlyItsCallUnlessInvariantsAreChecked`, and `TestAPanicInReadingAListFailsOnlyItsRequestUnlessInvariantsAreChecked`. Nothing tests the race.
