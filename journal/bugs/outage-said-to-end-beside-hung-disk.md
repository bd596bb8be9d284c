# Status said that an outage would end while a needed voter's disk hung

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** One voter of three was down, and another's disk hung. Status said "Enough of them answer, so that ends once they have reached each other", above a line that named the disk.

**Cause.** The remedy left out only a voter that called itself `Hung`. One of the fifth version never does, and one that the majority needs does so only once a sync has taken 10 s.

**Fix.** It also leaves out one that says that it is waiting for its disk, as both versions do. It then says to mend that disk, and no longer offers the override, which could lose what the disk holds.

**Cost.** None.

**Test.** `TestAnOutageIsNotSaidToEndWhileANeededDiskStalls` fails without the fix.
