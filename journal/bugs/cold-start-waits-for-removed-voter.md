# A cold start waited for ever for a removed voter that no config listed

State: fixed. Caused by [the wait in a cold start](three-voter-disks-lead-grown-log.md), and never released.

**Found by** an independent tester (a model), working on the fixes of voters' recovery.

**How it showed.** A voter had missed the removal of another, or the removed one's machine booted and called for a moment. The cold start then needed an override, and status said that it would end by itself.

**Cause.** The wait was for every peer that the voter had ever met.

**Fix.** It is for those that are listed or being added, and for others only until they have been silent for 10 s. Status counts no waiting voter among those that will recover.

**Cost.** Such a start takes 10 s.

**Test.** `TestAColdStartDoesNotWaitForARemovedVoterThatOnlyAnOldRosterNames` and `TestAColdStartThatWaitsForANewVoterIsNotSaidToEndByItself` fail without the fix.
