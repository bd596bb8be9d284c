# A swap whose copy of the audit trail stalls loses the rest of it

State: open. It is what [three](outage-in-swap-drops-trail.md) [earlier](healthz-before-first-trail-page.md) [fixes](voter-swaps-drop-audit-trail.md) left, and no further one was tried.

**Found by** an independent tester (a model), trying to break the copying of the trail.

**How it showed.** The new voter was paused for 35 s during a lone voter's swap. Below format 3, a restart of the old one for 2 s was enough. Each was run once, before the fix for outages, which was not made for either.

**Cause.** A copy that makes no progress for 15 s no longer holds up the swap, so that it cannot do so for good. Below format 3 any failure is taken for a voter that does not know the call.

**What a fix needs.** The swap would have to wait, and the operator would need a way to give the trail up.

**Test.** `TestASwapWhoseCopyStallsStillHandsOnTheTrail` is expected to fail. It stalls the copy with a folder that takes no file for a minute.
