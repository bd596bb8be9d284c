# A deep mesh overloads a node that has just started

State: fixed for a node that restores its skeleton. It is open for one that reads it afresh.

**Found by** [measurements of healing](../healing.md#what-still-stands-in-the-way).

**How it showed.** On `mesh-linked` with 5 million relationships, checks failed for about 2.5 s after a restarted node had said that it was healthy. No answer was wrong.

**Cause.** Hubs were not saved with the skeleton, and only costly searches earn them. So the first searches after a start were as dear as if there had never been any.

**Fix.** The file's description has each hub's place, set, centres and price, with the plan's fingerprint. A start makes the hubs again from the links of that moment, so a stale centre cannot change an answer. Earlier versions ignore the new field. A skeleton that is otherwise up to date is saved again, after the idle pause of 20 minutes, once the count of hubs earned has doubled.

These are the first 5 s after restarts on copies of one folder, at 50,000 checks a second, on one core of a crowded machine.

| | Before | After |
|---|---|---|
| Checks that failed | 19,880, 12,285, 0 | 0, 0, 0 |
| p50, ms | 4.8, 115, 32 | 2.3, 3.0, 3.4 |
| p99, ms | Failed, failed, 295 | 85, 128, 64 |

A fourth run verified 19,973 answers, and none was wrong.

**Ruled out.** Making the hubs before the graph is published would delay every start that has some, and most loads can do without them for a moment. Saving a minute after hubs are earned would rewrite a large file several times in a node's first minutes.

**What is left.** The first start after a load, and a skeleton that is read again, have no centres to begin with. Nor has a file that was saved before the hubs were earned, or under another plan.

**Tests.** `TestARestoredSkeletonHasTheHubsThatItsSearchesHadEarned` was an expected failure. Its 1,000 links had not made a save due, as it claimed, so it now writes 3,000. `TestRestoredHubsFollowTheLinksThatWereCutSinceTheSave` compares with the plain walk, and `TestASavedHubsCentreDoesNotOutliveItsPlan` fails without the fingerprint. `TestASkeletonThatIsReadAfreshHasHubs` is expected to fail.
