# Old disks did not hear distant voters in time

State: fixed for round trips of up to 500 ms, or about 700 ms if a lone voter's address refused calls and was not [silent](silent-address-unheard.md). Beyond that the others are as if [cut off](grown-old-disk.md).

**Found by** an independent tester (a model), trying to break [the fix of the listening](boot-wait-skips-listening.md).

**How it showed.** With the grown log 450 ms away, the old disk led in 3 runs of 9, and about 60 acknowledged writes were lost each time.

**Cause.** A call takes four round trips, and the voter listened for 1.5 s. The first tester's proxy did not delay TCP's handshake, which hid that.

**Fix.** A call shows after two round trips. A lone voter goes on listening while any caller has yet to say who it is, up to 3.5 s. Listening for longer every time had made short outages outlast the calls that wait for them.

**Cost.** Distant nodes, or a connection that stays silent, can make a lone voter's restart take 3.5 s.

**A second fix.** Old disks of a whole membership of several still listened for one second. A log of three grew to five, and the three were put back, 450 ms from the others.
In 4 runs of 4 on real processes they led, about 200 checks missed an acknowledged ban, and the two sound voters stopped. Every cold start now has the lone voter's rule, up to 2.5 s, and none of 6 runs at 300 to 500 ms led.
That costs it half a second more, or up to 1.5 s more while calls keep arriving.

**What failed.** They were first given the lone voter's 3.5 s. A bare majority then took 5.17 s to resume in seed 1400052 of `TestOutageSeeds`, where 5 s are promised. `TestCallsThatKeepArrivingLeaveABareMajorityTheTimeToResume` holds that.

**Tests.** The last case of `TestALoneVotersOldDiskListensForTheGrownLogHoweverItStarts` fails without the first fix, and `TestOldDisksOfSeveralVotersListenForDistantOnesThatWereAddedSince` without the second.
