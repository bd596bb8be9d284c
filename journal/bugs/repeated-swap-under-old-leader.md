# Repeating a finished swap failed under a leader of 0d57b4c

State: fixed. Caused in the work on the fourth version.

**Found by** an independent tester (a model), working on the fixes of voters' identity.

**How it showed.** During an upgrade, a second `pemba voter add --replace` said that the log had never had the replaced voter.

**Cause.** The command reads that from a field which earlier releases do not send.

**Fix.** It reads the field only from a leader of this release. A cluster that a new voter founds by mistake has one.

**Cost.** None.

**Test.** None is left. One against a stand-in for the old leader failed without the fix. It was removed once [a voter of 0d57b4c could no longer connect](../formats.md#a-floor-for-upgrades).
