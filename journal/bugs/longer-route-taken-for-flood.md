# A route that lengthened at once was taken for a flood

State: fixed, but for the case at the end, which has an expected failure.

Found in runs of the `new-enemy` scenario, whose delay of 300 ms begins with the run.

**How it showed.** The delayed node refused about 20,000 of its writes in three seconds, at 10,000 a second, though the log had room for all.

**Cause.** The [door](../write-door.md) learned a longer route by a millisecond for each probe. Until then every delivery seemed to have met a queue, so the key counted as a flood, and the window stayed nearly shut.

**Fix.** A queue that the window feeds rises by degrees, and a route at once. So a rise of over 100 ms from one probe of the chosen voter to the next counts as a longer route, until a quicker probe shows otherwise.
A window takes some trips to open, so a burst's room also grows with that rise, to 16 MiB at most. `TestARouteThatLengthensAtOnceRefusesNoWrite` failed before, in two of its three cases.
On real processes, `region.sh small` at 20,000 writes a second refused 19,950 in its first six seconds before, and none after.

**What failed.**

- Giving that room to any key whose deliveries had been prompt. A flood's first burst then doubled, and took over ten seconds to drain from a slow log.
- Counting a delivery by the time that it queued, and not by all its time. A window on a long route opened a tenth sooner, which did not pay for a higher gain in the loop.

**Left.** An idle node whose route lengthens by 600 ms, just as 10,000 writes a second arrive, still refuses a quarter of the first four seconds'. Its window takes over 3 s to open, and those writes pass 16 MiB.
