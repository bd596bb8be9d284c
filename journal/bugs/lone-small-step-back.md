# A lone voter followed a short step back, and an expired grant allowed for 9 s

State: fixed, at the second try. A clock that stays behind comes to count as [one that drifts](lone-voter-clock-ahead.md#why-no-fix-is-possible-for-the-rest).

**Found by** an independent tester (a model), working on the log's time.

**How it showed.** A lone voter's clock was set back by 4.8 s, and status stayed clean. A grant allowed 5.2 s after its expiry, and 9 s after it if the voter was then paused. P4 allows 5 s.

**Cause.** Steps of up to 5 s were believed at once, and nodes already use nearly all of those 5 s for their proofs.

**Fix.** The clock may have been right before the step, or after it, so the answer must suit both. The log's time follows the clock, and nothing expires early if the step was a correction.
The voter also tells nodes the sum of its recent steps back, and they shorten their proofs by it, as [they do for several voters](slightly-slow-clock-delays-expiry.md). So nothing expires over 5 s late if the step was wrong.
A proof must last until the next one, so past 3.5 s the time is in doubt. Proofs are now shortened only under a schema with expiry.

Every step is counted from the clock's own last reading that was believed, which the file `clock` keeps across a restart. Steps ahead used to be counted from the log's last record, which differs while the log's time stands still.

| Other designs | How they fail |
|---|---|
| Run the log's time on through the step, and give up the lead slowly | Built as da1332ad, and taken out. It counted the two kinds of step from different times, so [undoing a step left a lead](lone-undone-step-sticks.md). Even with that mended, a true correction would have bans expire early for up to 83 minutes, under a right clock |
| Never forget a step back | A fast oscillator that is corrected by steps would have checks refused again and again |

**Cost.** Under a schema with expiry, a true correction of 3.5 to 5 s back now needs `pemba accept-clock`. After a shorter one, a node outlasts a stall of the voter by that much less, and regains a millisecond in each second. A node of the fifth release does not shorten its proofs.

**Tests.** `TestAShortStepBackDelaysNoExpiryPastThePromise`, `TestALoneVoterAdmitsAShortStepBack` and the property test `TestAnyStepsRestartsAndBootsLeaveALoneVotersTimeHonest` fail without the fix. `TestAShortStepBackShortensNoProofIfNothingCanExpire` and `TestALoneVoterKeepsNothingOfStepsAheadThatAreUndone` bound its cost.
The scripts of both testers pass.
