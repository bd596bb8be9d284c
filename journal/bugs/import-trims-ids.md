# An import took an id with a space for the one without

State: fixed.

Found by looking for the cause of assume-trims-ids elsewhere.

**How it showed.** In a test, the cells `"ana "`, and `ana` with a no-break space, imported as `ana`. A database may hold both `admins` and `admins ` as names, and `psql --csv` does not quote the second, so its members would join the first.

**Cause.** Every cell and line was trimmed of all Unicode spaces.

**Fix.** Only spaces and tabs can be padding. Around a table's id they count as padding only outside quotes, and only if the row's relation or a type is padded too, as in psql's aligned form. Otherwise the id keeps them, and is refused.

**Cost.** A stray space beside an id in a table must be removed. One at the end of a line of zed's text, or in a padded row, is still dropped.

**Test.** `TestAnIDWithASpaceIsNotTakenForTheOneWithout`.
