# `voter override --accept-loss` returned before the history had its new name

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** With links of 150 ms and upgraded voters, a node of the third release was restarted as soon as the command said to. It never served until it was restarted again. Nothing was lost.

**Cause.** The command returned once a voter called itself leader. The history is renamed by that leader's first batch, and a node of that release keeps the first name that it hears.

**Fix.** After a loss the command waits until every member that answers has applied a batch of the leader's term, which a voter's status now gives.

**Cost.** A few round trips. It waits for at most 15 s, since the log runs by then, and not for voters of earlier releases, which do not say. In those cases such a node may still need a second restart.

**Test.** `TestAnOverrideReturnsOnceEveryVoterHasTheNewName` fails without the fix. The tester's script passes.
