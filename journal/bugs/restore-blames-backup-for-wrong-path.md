# A restore took a mistyped path for an unfinished backup

State: fixed.

**How it showed.** Given a directory that does not exist, `pemba restore` said that it "is not a finished backup". An operator could conclude that a sound backup was unusable.
Given one of the backup's files, it failed to read `continuous.json` inside that file.

**Cause.** The kind of a backup was told from the files in its directory, and nothing looked at the directory itself.

**Fix.** The command first checks that the path exists and is a directory.

**Test.** `TestAMistypedPathIsNotTakenForADamagedBackup` fails without the fix.
