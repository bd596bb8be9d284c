# A deletion kept every match's context in memory

State: fixed. X99.

**Found by** an independent tester (a model), working on limits and large data.

**How it showed.** Deleting 36,000 rows with contexts of 24 KB took 700 MiB, and was charged 16.

**Cause.** A match's names were parts of one allocation with its context, or with its whole page.

**Fix.** A deletion keeps a copy of the names, and the expiry.

**Cost.** A copy for each match.

**Test.** `TestADeletionKeepsNoMatchsContext` fails without the fix. The script passes.
