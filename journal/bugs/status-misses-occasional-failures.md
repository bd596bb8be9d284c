# Status found nothing wrong while an alert about rates would fire

State: fixed.

**Found by** a developer (a model), comparing status with each rule of `deploy/alerts.yaml`.

**How it showed.** One slow check every ten seconds, or one that ran out of time, went on for eleven minutes. Status said "Nothing is wrong". Nor did it count occasional refusals for lack of memory.

**Cause.** Status judged the last second, and the alerts judge windows of minutes. It also left out calls that ran out of time.

**Fix.** A node keeps the counts of those three alerts over their own windows, and status lists any that would fire under "What needs a look".

**Cost.** About 9 KB for each node, and a second reading of its counts each second. The exit code is as before. A node that restarts forgets its windows, and Prometheus does not.

**Tests.** `TestOccasionalCallsThatWouldFireAnAlertNeedALook` fails without the fix. `TestMemoryThatIsRefusedOnceAMinuteIsAWarning` covers the third rule.
