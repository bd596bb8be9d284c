# Each election between two clocks set the log's time back

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** One voter of three was down, and another's clock was an hour slow. The two that were left restarted in turn. After 15 to 30 restarts, grants allowed over 5 s after they had expired, and status was clean.

**Cause.** A follower took the log's time from each batch as it applied it, which is a commit late. The next leader went on from there, since that lay between the two clocks.

**Fix.** Every voter keeps the time by the clocks, as the leader does, and no batch sets it back. A voter that has restarted uses another's word only to choose a clock. See [the log's time](../log-time.md).

**Cost.** Two voters whose kept times come to differ by over a second now dispute the time, and what depends on expiry is refused. Before, the leader's won.

**Tests.** `TestElectionsBetweenTwoClocksLoseNoTime` and `TestTwoVotersDoubtTheTimeOnceTheClocksOfOneHaveStoodStill` failed before the fix.
