# The log's time

**Problem.** Expiry needs only most voters' clocks to be right, but [two wrong clocks of five](bugs/two-fast-clocks-of-five.md) moved the time, and [elections](bugs/elections-set-time-back.md) lost it. The leader took a median of whoever had answered, and followers took the time from batches.

**Decision.** Any majority of all the voters includes a right clock. So the true time is no earlier than one that a majority has reached, and no later than one that a majority has not passed. Every voter keeps a time by its monotonic clock, and at each tick brings it within those bounds (`voter/reckoning.go`). That can only move it towards the truth.

While the bounds are over a second apart, the time is trusted only if it has been kept since they last agreed, some clock is within 5 s of it, and no other voter has kept a time that differs by over a second. Otherwise it is *disputed*.

**Options that lost.**

- *Take the leader's time from its reports.* Each handover then adds the error of one trip's estimate, and the errors add up again. A voter that restarts now uses the other's word to pick a clock, and takes that clock's time.
- *Pick the clock that is nearest to that word.* A drifting one [led the time away](bugs/slightly-slow-clock-delays-expiry.md). It now takes the slowest that fits, and tells the nodes how far ahead the others are.
- *Always follow the nearest clock.* A wrong clock that creeps in small steps would drag the time with it.
- *Bound the time by each report's likely age.* A report that was held up for 2 s would pull the time back by that much. The upper bound uses the report's greatest possible age instead.
- *Keep 5 s as the limit of agreement.* Two voters that start 4.9 s apart would then use up all of the promised staleness.

**A voter that is frozen,** with both of its clocks, while the only other one restarts, [used to go uncontradicted](bugs/frozen-voter-holds-time-back.md).

**Cost.** A bare majority that starts with clocks over a second apart refuses what depends on expiry until they are corrected. The limit was 5 s.
