# A client with no links followed a copy while the original answered

State: fixed, for a client that has used a node of the original at the node's own address.

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** In a simulation, a group closed its last router, as a proxy does when its keys expire. Its endpoint then led to a copy with all that it had seen. The next router used the copy, though the original's node still answered.

**Cause.** Only a live link showed that the original answers, and only endpoints had to have been tried.

**Fix.** Before it moves to a history that continues its own, a client asks up to eight nodes that it has used, and has not just failed to reach (`router/survey.go`). If one greets it for the old history, the new one is a copy. That greeting's token then shows the copy for what it is.

**Cost.** After a cold start, a client may wait 2 s longer if an old address drops packets.

**What is left.** A client that reaches the original only through a balancer, which gives it the copy, sees just what it would after a power cut.

**Test.** `TestAGroupWithNoLinksFollowsNoCopyWhileANodeOfTheOriginalAnswers`.
