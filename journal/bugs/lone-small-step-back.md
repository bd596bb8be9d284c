# A lone voter followed a short step back, and an expired grant allowed for 9 s

State: open. A fix was built, and taken out. It can be tried again.

**Found by** an independent tester (a model), working on the log's time.

**How it showed.** A lone voter's clock was set back by 4.8 s, and status stayed clean. A grant allowed 5.2 s after its expiry, and 9 s after it if the voter was then paused. P4 allows 5 s.

**Cause.** Steps of up to 5 s were believed at once, and nodes already use nearly all of those 5 s for their proofs.

**The attempt** is commit da1332ad. The log's time ran on through such a step by the monotonic clock, and gave up its lead by a millisecond in each second. The tester's script passed with it.

**How it failed.** A second tester (a model) stepped the clock 4 s ahead and back twice, or once beside a restart. With a right clock, expiry then came 1.3 to 2.4 s early, and three such steps had checks refused.
By the code, `loneTime` counts a step ahead from the log's last record, and a step back from the kept time. Those differ while the log's time stands still, so undoing a step left a lead. At a restart, `followLogTime` probably does the same.
Another try must count both kinds of step from the wall clock's own last reading, and keep that in the file `clock`.

| Other designs | Why they were not built |
|---|---|
| Follow, and have nodes shorten their proofs, as [several voters do](slightly-slow-clock-delays-expiry.md) | A true correction of a few seconds would have every check refused for up to an hour, whatever the schema |
| Never give up the lead | A fast oscillator that is corrected by steps would gain for ever. Bans would expire early, and then checks would be refused |

No design can cover a clock that stays behind, which reads the same as one that was ahead and has been corrected.

**Test.** `TestALoneVotersTimeRunsOnThroughAShortStepBack` is expected to fail.
