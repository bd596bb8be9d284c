# A voter with a hung disk was never demoted

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** 45 s after one voter's disk had hung, another restarted, and the log stopped. Status said that this would end by itself.

**Cause.** The hung voter answered the pings of runs that it knew, so it was not silent. It never answered a new run, whose claim it could not sync.

**Fix.** By the [one rule for who counts](../who-counts.md), a voter whose sync has taken 30 s counts as silent, and does not get its vote back while its disk hangs. Status takes it for no witness.

**Cost.** Demotion's [own cost](../demotion.md) now follows a hung disk too.

**Tests.** The row for a hung voter in `TestWhoCounts` failed before the fix.
