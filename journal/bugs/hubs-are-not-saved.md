# A deep mesh overloads a node that has just started

State: open. No fix has been tried, for want of time.

**Found by** [measurements of healing](../healing.md#what-still-stands-in-the-way).

**How it shows.** On `mesh-linked` with 5 million relationships, checks failed for about 2.5 s after a restarted node had said that it was healthy. No answer is wrong.

**Cause.** Hubs are not saved with the skeleton, and only costly searches earn them. So the first searches after a start are as dear as if there had never been any.

**What is left to try.** Save each hub's set and centres in the file's description, and make the hubs again before the graph is published. Centres are only hints, so a stale one cannot change an answer.

**Test.** `TestARestoredSkeletonHasTheHubsThatItsSearchesHadEarned` is expected to fail.
