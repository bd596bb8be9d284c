# An old disk led because the others' connections were waiting for TCP

State: fixed for round trips of up to 500 ms. It is a trigger of [grown-old-disk](grown-old-disk.md), which stays open.

**Found by** an independent tester (a model), trying to break [the fix for distant voters](far-voters-unheard.md).

**How it showed.** A log had grown from one voter. That voter's address dropped packets while its machine was off, and it came back with an old disk. It led alone, with no cut and no delay, and its writes were lost.

**Cause.** The others call many times a second only if they are refused. With no answer they left it to TCP, whose repeats are 2 s apart by the third on Linux before 6.5. The voter listens for 1.5 s.

**Fix.** Beside a connection that is unanswered, a process makes a new try each second. The first keeps all of its time, so a slow name server or link still works.

The tester's case was run 12 times on each build, with the address silent for 5.0 to 5.3 s. The old disk led in 5 before, and in none after.

**A second fix.** A call shows a round trip after its SYN arrives, so tries a second apart left no margin at 500 ms. They now begin every half second, and overlap.
Connecting and greeting also shared one limit of 4 s. A call that connected late broke off, and the voter, with no call arriving, stopped listening before the next. Each stage now has its own limit.

**Cost.** Two more sockets, and two more SYNs a second, for each call to a silent address. Opening a stream can take 10 s to fail, where it took 5 s.

**What stays.** By calculation, a caller whose old connection has not yet timed out leaves the retries to TCP. So a machine that is back within 6 s of a power cut may not be called in time.
Behind a `proxy`, the SYNs are that proxy's to repeat.

**Tests.** `TestAnAddressThatWasSilentIsReachedWithinHalfASecondOfItsReturn` and `TestACallThatConnectsLateStillHasTheTimeToGreet` failed before the second fix.
