# A voter's open files rose under keyed writes

State: fixed where it could do harm.

**Found by** an independent tester (a model), as a lead: 31 files became 77 in 20 minutes.

**Cause.** No file leaks. The index of idempotency keys grows by a table for each 2 MiB, and Pebble keeps up to 990 tables of each database open. A process that may open only 1,024 files would have run out within hours, and stopped.

**Fix.** A database keeps at most an eighth of the process's limit open, or 64.

**Cost.** Under a limit of less than 8,000 files, more reads open a table first.

**Test.** `TestADatabaseKeepsOnlyAShareOfTheProcesssFilesOpen` had 497 of 600 open before the fix.
