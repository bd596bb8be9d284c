# A backup that is behind reads all the data once for each import

State: open. CB1, CB2.

Found by an independent tester (a model), working on backups.

**How it showed.** With 8 million rows, a resumed follower took 84 s for 80 named imports of one row each, where a new base took 11 s. It never catches up with imports that come faster than that.

**Cause.** The log has no rows of a staged import. Once the nodes have merged it, they find its rows by a pass over every base and its history, and the export asks for one import at a time.

**Not yet tried.** One pass could gather all the imports of a stretch of the log, up to a bound on memory. That needs a new request between nodes. To take a new base instead would lose the moments between.

**Test.** `TestASmallImportIsListedWithoutAPassOverItsBase` is expected to fail. It shows the cost of one import, so a fix that shares the pass needs a test of its own.
