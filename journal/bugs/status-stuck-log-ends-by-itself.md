# Status said that a log would recover, when it needed a second override

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** The only voter with data restarted after `--accept-loss`, before the empty ones had been refilled. The log rightly waited, but status said for good that this would end by itself.

**Cause.** It counted the empty voters as a majority that could elect a leader, though neither could stand.

**Fix.** One of those that it counts must be sound, or have the longest log.

**Cost.** None.

**Test.** `TestAMajorityOfWhichNoneCanLeadIsNotSaidToRecover` fails without the fix.
