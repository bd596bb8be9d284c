# A write that is made while the time is in doubt bears an early time

State: open. No check is answered wrongly.

**Found by** an independent tester (a model), whose checker compared the audit trail's times with the true ones.

**How it showed.** All five voters were killed. Three were started, one with a clock that was an hour slow, and `pemba voter override` was run. Nodes refused checks, since [the time was disputed](../log-time.md), but 29 writes were saved with times about 5.3 s early.

**Cause.** In a dispute the log's time goes on from its last record, so it lacks the length of the outage. A lone voter's does likewise until a true step is accepted. The audit trail shows that time, so `--since` and `--until` can put such a write in the wrong period, and so can a backup as of a time.

**Test.** `TestAWriteBearsTheTrueTimeThoughThatIsDisputed` is expected to fail.

## Why no fix is possible

In one history the voters were down for an hour, and one clock of the three is an hour slow. In another they were down for a moment, and two clocks of the five are an hour fast. Most clocks are right in both, and the three read the same. Whichever time the write is given is wrong in one of them, and the later one would expire bans for good.
To refuse writes would suit both. It would also refuse every revocation, even under a schema with no expiry, where the promises let no clock stop the service. Dating the write again later would change a snapshot that has been read.
