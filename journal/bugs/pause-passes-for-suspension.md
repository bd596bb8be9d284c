# A pause between two readings passed for a suspension

**The fault.** `TestAnUnsetClockIsAcceptedUntilTheNextBoot` failed 5 runs in 1,600 on a busy machine, with the log's time between 8 µs and 5 ms ahead of the true time. The test runs on a simulated clock, so no such amount should have been possible.

**The cause.** A voter learns how long its machine has been suspended from the gap between two of the system's clocks, which are real even in that test. It read one and then the other. Whatever time passed between the two readings counted as a suspension, and was added to the log's time at the voter's start, or when its wall clock jumped.
A voter that was stopped by a signal at that instant would have added the whole pause.

**A wrong guess.** Rounding to microseconds was blamed first. It cannot give milliseconds.

**The fix.** The voter reads the first clock again after the second, and repeats the three readings if they took over a millisecond. It ignores a difference that is too small to be a suspension.
The test then passed 2,400 runs of 2,400 on the same busy machine. `TestAPauseBetweenTwoReadingsIsNoSuspension` puts a pause before each reading.
