# A voter that restarted part-way through its refill counted as intact

State: fixed. X57.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** Two of five voters got new disks, and power failed while they were being refilled. Four voters resumed without an acknowledged revocation. With three voters, an override did the same without `--accept-loss`.

**Cause.** That a voter had lost entries was kept only in memory. A start inferred it from an empty log, so one entry on disk made the voter a witness again.

**Fix.** The log has a row for the voter's note about itself (`voter/note.go`). It says that the voter has lost entries before the first entry of a refill is written, and until the voter has caught up.
Earlier releases ignore the row.

**Cost.** Two more syncs in a refill.

**Test.** `TestPartFilledVoterIsNotIntactAfterARestart` failed before the fix.
With this fix taken out, the simulation's `TestVoterSeeds` finds the loss in its first four seeds. The script now passes.
