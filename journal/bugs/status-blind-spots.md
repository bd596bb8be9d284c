# Status was untrue in three more states

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A key file was cut to nothing. Every client was refused, under "Nothing is wrong" | Only a start took a lack of keys for an error | Every load does |
| A voter that was replacing another in its region died. Status did not name it, and said that an upgrade was about to finish | The report has one voter for each region | It also names the second, if that is silent or holds back the format |
| A node restarted while the log was down, and its region was called down | Other regions asked that node for the survey, and it did not know its neighbours | They then ask the region's nodes themselves |
| `pemba voter remove ""` reported success | An empty change had nothing to wait for | It is refused |

**Cost.** None.

**Tests.** `TestAKeyFileThatIsCutToNothingIsAnError`, `TestADeadReplacementInTheSameRegionIsNamed`, `TestARegionWhoseNodesRestartInAnOutageIsNotCalledDown` and `TestRemovingAVoterWithNoNameFails` fail without the fix. The line about the upgrade has no test.
