# Machines that restored parts of different backups waited for ever

State: fixed before any release had it.

**Found by** a reviewer (a model), reading the loads that are sorted once.

**How it showed.** One of three machines had a part of another snapshot, or of another division. Each said that it was waiting for the others. Nothing was committed.

**Cause.** The name by which machines meet depended on the backup, so they never met.

**Fix.** All the machines of a restore meet under one name. Each offer names its pile, which still depends on the backup, and the first machine refuses offers that differ.

**Cost.** None that was seen.

**Test.** `TestMachinesWithPartsOfDifferentBackupsAreAllRefused` fails without the fix.
