# Status missed a cut link, and misread slow regions

State: fixed.

Found by an independent tester (a model), working on the status page, in a browser. Each case was shown again on `pemba local`.

| How it showed | Cause | Fix |
|---|---|---|
| With the link cut or slow between the two regions that do not lead, the third said that nothing was wrong. Either end said that only two voters worked | No diagnosis read which voters hear each other | A link is named if one end has heard nothing for 5 s, or its least round trip is over 1 s, while each end reaches another voter well |
| With one voter dead and another slow, every node blamed its own network | A late majority was always taken for the asker's slow links | If some other region answers promptly, a minority that answers late is named as slow |
| A region whose nodes were slow to reach, and whose voter was dead, was called down | A survey waits 1.5 s, and cannot tell the two apart | The sentence names both, and says how to find out. Waiting longer would delay every report in an outage, and only move the bound |
| With two voters dead, "0 voters of 3 work" | A voter without a leader counted as broken | It counts while too few answer to elect one |
| The page showed "0 (partial)" refusals beside a silent region, showed raw backticks, and lost a selection | The page | It names the regions that a figure lacks, shows commands as code, and changes only text that differs |

**Wrong guesses.** A link was first called cut once one end marked the other absent. Voters notice a death at different moments, so that blamed a link at each crash.
Leaving out "Only 2 voters of 3 work" whenever others still heard the third made status say that nothing was wrong for a second after the leader died.

**Cost.** None to checks or writes.

**Tests.** `TestEveryNodeNamesABadLinkBetweenTwoVotersFirst`, `TestASlowVoterIsNamedBesideADeadOne`, `TestNoLinkIsBlamedForAVoterThatStopsAndStarts`, `TestRemovedVotersAreNotCountedInAnOutage` and `TestPageOfAHungNodeSaysThatItIsOld`.
