# Status and its page misled about slow regions, cut links and gaps

State: fixed.

**Found by** an independent tester (a model), working on the status page in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Inside a region whose inbound links were 3 s slow, every lag was 0 | A late answer is not credited with what the log did meanwhile, which here was the whole lag | Lags are unknown whenever most voters answer late |
| From outside, that region was "down or cut off", while it served | Silence for 1.5 s counted as down, though most voters heard from its voter | On their word it is slow to reach, and its processes are unknown |
| With one voter demoted and the others cut from each other, status said that the outage would end by itself, and that "the others can restart" | The remedy counted who answered the asking node, and not who reached whom | After 5 s without a commit it says which links to mend. A demoted voter is said to have no vote |
| "needs all 3 voters, but 3 answer", and "1 voters of 2 work" | A last case that assumed a missing voter | Each has its own words |
| The charts drew a line across the time that the page's node was down | A failed request added no sample | It ends every line, and so does a sleep of the page |
| The page left out the second voter of a swap, and ran its problems together | | It lists both, and rules a line between problems |
| A bad context was quoted with `\u003c` | The encoder escaped HTML | It does not |
| "Nothing is wrong" while three of the shipped alerts would fire | Status knew nothing of certificates, of a disk's share that is free, or of lasting slow checks | It lists them under "What needs a look" |

A second tester, in a real browser, found these. Silence towards the node that asks was still taken for an outage, unless a majority of the voters called the region's voter slow.

| How it showed | Fix |
|---|---|
| With one link between two regions 3 s slow, each end called the other "down or cut off" | If any voter is in touch with the region's voter, status names the link |
| So it did if only the links to a region's nodes were slow | If the region's voter answers, its nodes are "down, or slow to reach" |
| So it did for 3 s, as all of a region's links became slow | Voters say how long each other has been silent. A region is down only after 5 s of that, which is when it stops serving |
| "Lag 0" and "Refusals 0" while a silent region refused everything | A chart's figure is marked as partial while any node is silent |
| With one voter dead and another slow, a healthy node was blamed first | An outage comes before the distance of the node that asks |
| A warning about refusals came back 80 s after an outage, which was still in its window | The warning needs a refusal in the last 15 s |
| The table lost a selection at each refresh, and its names scrolled away | Only cells that differ are changed, and the column of names stays |

**Rejected.** Making those three problems. An upgrade waits for an exit code of 0, and a cluster of fully consistent checks would then never be clean.

**Cost.** Each node reads its disk's free space once a second.

**Tests.** `TestARegionBehindSlowLinksIsNeitherUpToDateNorDown`, `TestARegionThatServesIsNeverCalledDown`, `TestRefusalsAreAWarningOnlyWhileTheyGoOn`, `TestVotersThatAreCutFromEachOtherAreToldToMendTheLink`, `TestACertificateThatEndsSoonIsNamedAndFailsNothing`, `TestABadArgumentIsQuotedAsItWasTyped` and `console/testdata/status.js` fail without the fixes. `TestThePageWorksOnAPhoneThroughAnOutage` takes the page through its password prompt, its form and an outage in Chromium.
