# An old disk led because the others' connections were waiting for TCP

State: fixed for a lone voter's disk. It is a trigger of [grown-old-disk](grown-old-disk.md), which stays open.

**Found by** an independent tester (a model), trying to break [the fix for distant voters](far-voters-unheard.md).

**How it showed.** A log had grown from one voter. That voter's address dropped packets while its machine was off, and it came back with an old disk. It led alone, with no cut and no delay, and its writes were lost.

**Cause.** The others call many times a second only if they are refused. With no answer they left it to TCP, whose repeats are 2 s apart by the third on Linux before 6.5. The voter listens for 1.5 s.

**Fix.** Beside a connection that is unanswered, a process makes a new try each second. The first keeps all of its time, so a slow name server or link still works.

The tester's case was run 12 times on each build, with the address silent for 5.0 to 5.3 s. The old disk led in 5 before, and in none after.

**Cost.** A second socket, and one more SYN a second, for each call to a silent address. Old disks of several voters listen for only a second, so they can still fall between two tries.

**Test.** `TestAnAddressThatWasSilentIsReachedWithinASecondOfItsReturn` fails without the fix.
