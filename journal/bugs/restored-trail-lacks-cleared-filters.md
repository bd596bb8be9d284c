# A restored audit trail lacked the filters of a change

State: fixed. No release had it.

**How it showed.** It was found by reading the code. After a restore from a continuous backup, `pemba audit` showed no filters for a Change call. An audit of one user left out the call that deleted that user, if it had found nothing to remove. The relationships were restored rightly.

**Cause.** A backup's record of a write had a field for a deletion's one filter, and none for those of a change.

**Fix.** It has both.

**Test.** `TestARestoredTrailKeepsTheFiltersOfAChange`.
