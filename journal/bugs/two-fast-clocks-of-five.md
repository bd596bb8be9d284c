# Two fast clocks of five moved the log's time ahead

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** All five voters were up. The clocks of the leader and of a voter near it stepped an hour ahead, and the log's time followed. A ban lapsed early, and checks were then refused for that hour.

**Cause.** The leader took the median of any majority of readings. After its own clock jumped it dropped the older reports, so the first two answers and its own clock decided.

**Fix.** A voter that is not heard now counts as unknown. The time moves only to where a majority of all the voters' clocks has got. See [the log's time](../log-time.md).

**Cost.** A true step of all the clocks is followed once a majority of all has reported it.

**Tests.** `TestTwoWrongClocksOfFiveDoNotMoveTheTime` failed before the fix. `TestAMinorityOfWrongClocksNeverMovesAKeptTimeFromTheTruth` holds the rule to random clocks.
