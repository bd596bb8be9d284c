# Status said that nothing was wrong while every proxy refused the cluster

State: fixed.

Found by a developer (a model), by reading, once new clients had begun to refuse a cluster that awaits a promotion.

**Cause.** Status did not look.

**Fix.** It lists the promotion under "What needs a look". That leaves the exit status at 0, since a drill is never promoted.

**Tests.** `TestARestoreEndsWithTheCommandThatPromotesIt` and `TestACopyOfTheClusterIsToldTheCommand`.
