# A backup that is behind reads all the data once for each import

State: fixed. CB1, CB2.

Found by an independent tester (a model), working on backups.

**How it showed.** With 8 million rows, a resumed follower took 84 s for 80 named imports of one row each, where a new base took 11 s. It never catches up with imports that come faster than that.

**Cause.** The log has no rows of a staged import. Once the nodes have merged it, they find its rows by a pass over every base and its history, and the export asks for one import at a time.

**Fix.** When an export meets an import, it reads on in the log for up to 2 s, and has one pass gather the rows of all the imports that it finds. That keeps 16 MiB: it leaves out any import of over half that, which gets a pass of its own, and then the latest.
So a backlog takes one pass for each 8 to 16 MiB of imported rows, and no longer one for each import. A follower that is up to date has one import at a time, and reads it as before.

| Option | Result |
|---|---|
| Gather only the imports of one read of the log | Under heavy writes a read holds a few seconds, so little would be shared |
| Take a new base when that is cheaper | It loses the moments between |
| Keep a small import's file unmerged for the whole history | Checks would pay for a day of such files |

**Cost.** The log ahead is read twice, and the export holds 38 MiB more. If that memory is not free, or the cluster is below format 5, each import has its own pass. A Watch still takes a pass for each merged import, as the manual says.

**Tests.** `TestAFollowerThatIsBehindSharesOnePassAmongImports` fails without the fix. `TestOnePassFindsWhatEachImportsOwnDoes` and `TestAGatheringHasWholeImportsAndLeavesOutOnlyTheLargeAndTheLate` cover the parts.
One import by itself still takes a pass, which is now [the Watch's fault](work-that-may-never-end.md).
