# A lookup kept the context of every row that it had read, uncharged

State: fixed.

**Found by** `TestLargeCallsAreChargedForWhatTheyHold`.

**How it showed.** Four lookups of the subjects of one folder, whose 1,500 viewers each had a context of 20 KB, held 43 MiB and were charged 7. One step of a wider lookup reads up to 16,384 rows, which could hold 400 MB.

**Cause.** A row kept a copy of its condition, only to compare it with others. Its id also kept the whole page that it came in.

**Fix.** A row keeps a SHA-256 digest of its condition, and a copy of its id.

**Cost.** One small allocation for each row that a lookup reads, and a hash for each conditional one.

**Test.** `TestARowKeepsLittleOfItsConditionAndStillTellsItFromOthers` fails without the fix. The test that found it was close to its bound, and does not always fail.
