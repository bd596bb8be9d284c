# A follower's hung disk held up every large write

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** Writes of 1,000 relationships fell to a fifth of their rate, and waited about 4 s of every 5.

**Cause.** The leader's window waited for every voter that answered pings to apply a write, and so opened only by its timeout.

**Fix.** It leaves out a voter that is hung by the [one rule for who counts](../who-counts.md). That voter's nodes have turned to another.

**Cost.** None.

**Tests.** The row for a hung voter in `TestWhoCounts` failed before the fix.
