# An unneeded base's damage blocked a restore, and was not named

State: fixed. I24.

Found by an independent tester (a model), working on backups.

**How it showed.** One wrong digit in an older base's `backup.json` refused the whole backup, with no path. A missing `continuous.json` was reported as a missing `backup.json`.

**Cause.** Listing a backup failed at any manifest, and the errors left the directory out.

**Fix.** Errors give the path. A damaged base is set aside, and the restore starts from the last sound one, with a warning. The changes from there are checked as always, so it reaches the same moment or fails.

**Cost.** None.

**Test.** `TestADamagedBaseIsNamedAndAnotherServes`.
