# A lone voter followed a short step back, and an expired grant allowed for 9 s

State: narrowed. It is open for a clock that is left behind, which is then followed by a millisecond in each second.

**Found by** an independent tester (a model), working on the log's time.

**How it showed.** A lone voter's clock was set back by 4.8 s, and status stayed clean. A grant allowed 5.2 s after its expiry, and 9 s after it if the voter was then paused. P4 allows 5 s.

**Cause.** Steps of up to 5 s were believed at once, and nodes already use nearly all of those 5 s for their proofs.

**Fix.** The log's time runs on through such a step by the monotonic clock, also across a restart. It gives up its lead at the rate at which steps are forgiven. A step back that undoes a recent one ahead is still followed at once.

| Other designs | Why they were not built |
|---|---|
| Follow, and have nodes shorten their proofs, as [several voters do](slightly-slow-clock-delays-expiry.md) | A true correction of a few seconds would have every check refused for up to an hour, whatever the schema |
| Never give up the lead | A fast oscillator that is corrected by steps would gain for ever. Bans would expire early, and then checks would be refused |

**Cost.** If the step was a true correction, grants and bans go on expiring early, by less and less, for up to 83 minutes.

**What is left.** A clock that stays behind reads the same as one that was ahead and has been corrected, so one of the two must be misjudged. After a few minutes a node that is cut off can pass P4's 5 s, and after 80 the whole step counts.

**Tests.** `TestALoneVotersTimeRunsOnThroughAShortStepBack` fails without the fix. `TestALoneVotersTimeOutlastsAClockThatStaysBehind` is expected to fail.
