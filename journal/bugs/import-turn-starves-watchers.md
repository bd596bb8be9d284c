# Steady readers of an import kept their key's other watchers out

State: fixed. It came with [an earlier fix](prompt-watchers-ended.md), and was never released.

**Found by** an independent tester (a model), working on the fourth version's fixes to Watch.

**How it showed.** On the smallest node, 20 watchers that spent 1 ms on each update read an import of 200,000 rows. Ten prompt watchers of the same key got nothing for minutes, not even the changes after it. Nor did they learn that their node was cut off.

**Cause.** A turn lasted for a whole import, so 15 watchers filled the account until they had read it all. The timer for the log's silence was stopped during the wait.

**Fix.** A watcher takes a turn for each page, and the timer runs while it waits. Before it waits it sends what it has gathered and copies the little that it keeps, so it holds no page.

**Tried.** Sending what had gathered before every page split small imports into several messages even on an idle node, and failed `TestWatchListsImports`.

**Cost.** A watcher that has to wait gets an import in more and smaller messages. All of an import's watchers now advance together, so none is through early.

**Tests.** `TestSteadyWatchersOfAnImportLetAnotherThrough` and `TestAWatcherThatWaitsAtAnImportLearnsThatItsNodeIsCutOff` fail without the fix. The tester's script passes.
