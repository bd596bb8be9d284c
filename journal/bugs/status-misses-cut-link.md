# Status misses a cut link, and misreads slow regions

State: open.

Found by an independent tester (a model), working on the status page, in a browser.

**How it showed.** With the link cut between the two regions that do not lead, the third says that nothing is wrong, though it also says that the leader is not safe to stop. With slow links, status blames the wrong part: it says that only two voters work, calls a region that serves down, or blames the node that was asked. A region that is 6 s away shows no refusals. With two voters dead, the page says that none works, shows raw backticks, and loses a selection at each refresh.

**Cause.** For the first, no diagnosis reads which voters hear each other. The others have not been traced.

**What is left to try.** Report each pair of voters that both answer, and have not heard each other for some seconds. Nothing has been tried.

**Test.** `TestACutBetweenTwoVotersThatDoNotLeadIsAProblem` is an expected failure for the cut link. The others have none.
