# After two short runs, every keyed write was refused for a day

State: fixed.

**Found by** an independent tester (a model), on `pemba serve`.

**How it showed.** The server had had no keyed write for a while. It was stopped for a minute and run for a second, twice. It then refused every write that had an idempotency key with `IDEMPOTENCY_KEYS_LOST`, though it had lost none.

**Cause.** The index of keys stores its progress after 10 s of the log's uptime. A start replayed the log from the oldest key in memory or else from the horizon, which follows the log's time, and so jumps to the head after an outage. The replay then began above the stored progress, and the index took the records in between for a gap.
Only the minutes for which memory kept a key had hidden this. A stalled write of the index did the same, and the cut of the log could make the gap a real one.

**Fix.** Each mark of the log holds the revision that the index had on disk, and neither a replay nor a cut begins above that. A write at each clean stop would have mended the script, and not a kill.
An index that has a gap now looks in the voter's own log and audit trail first. If those cover the gap, it takes their keys, and the gap closes. That ends the false gaps that version 7 left, and also makes up for a lost folder `keys`.

**Cost.** A voter whose index cannot be written does not cut its log.

**Tests.** `TestShortRunsAfterAnIdleDayLoseNoKey` is the script's case. `TestNoOrderOfRunsAndOutagesLosesAKey` is a seeded property over short runs, outages of up to three days, stalled writes of the index, trims, clean stops and power cuts.
Of its 12 seeds, 8 found a gap without the bound on the replay, and 5 without that on the cut. `TestAGapThatTheLogCoversClosesByItself` fails without the second part of the fix.
