# Status said "Nothing is wrong" while two alerts would fire

State: fixed.

**Found by** holding each rule of `deploy/alerts.yaml` against what status says.

**How it showed.** A continuous backup that stays 90 s behind fires `PembaBackupBehind`, and a node whose clock is 3 s ahead of the voters' fires `PembaNodeLagging`. Status was clean in both.

**Cause.** Status used the age at which the first fires for a backup that has stopped, which is 3 minutes. It measures lag against the log's time, where the second uses the node's own clock.

**Fix.** Both are now listed under "What needs a look", so the exit code is as it was.

**Cost.** A backup that is only briefly over a minute behind is listed too, though the alert would wait for two minutes.

**Tests.** `TestABackupThatStaysOverAMinuteBehindNeedsALook` and `TestANodeWhoseClockWouldFireTheAlertForLagNeedsALook` fail without the fix.
