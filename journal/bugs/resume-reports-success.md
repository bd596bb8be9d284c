# `import --resume` reported success, and imported nothing

State: fixed. X14.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A file with a ban was imported, and the ban was later deleted. A second import of the file failed, and `--resume` on another machine exited with 0, and left the ban absent.

**Cause.** Without a note, any earlier import of the same rows was taken for this run's commit.

**Fix.** The run still changes nothing, since it may have committed. But it now fails, names the earlier import's token, and says how to import the rows again.

**Cost.** `--resume` after an import that has printed `Imported` now exits with 1. So does a run of a file that was imported before, if it was stopped while staging: it must be run afresh.

**Test.** `TestResumingAnImportThatSucceededUndoesNoRevocation` expected the false success, and now expects the error, with the same check of the rows. `TestAResumedRunCommitsRowsThatAnOlderRunImportedToo` shows that a note still decides.
