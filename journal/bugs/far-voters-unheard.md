# A lone voter's old disk did not hear distant voters in time

State: fixed for round trips of up to about 700 ms. Beyond that the others are as if [cut off](grown-old-disk.md).

**Found by** an independent tester (a model), trying to break [the fix of the listening](boot-wait-skips-listening.md).

**How it showed.** With the grown log 450 ms away, the old disk led in 3 runs of 9, and about 60 acknowledged writes were lost each time.

**Cause.** A call takes four round trips, and the voter listened for 1.5 s. The first tester's proxy did not delay TCP's handshake, which hid that.

**Fix.** A call shows after two round trips. A lone voter goes on listening while any caller has yet to say who it is, up to 3.5 s. Listening for longer every time had made short outages outlast the calls that wait for them.

**Cost.** Distant nodes, or a connection that stays silent, can make a lone voter's restart take 3.5 s.

**What stays.** Old disks of a whole membership of several still listen for one second, which covers round trips of about 200 ms.

**Test.** The last case of `TestALoneVotersOldDiskListensForTheGrownLogHoweverItStarts` fails without the fix.
