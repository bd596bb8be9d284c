# Ignoring a column dropped the expiry that had a like name

State: fixed.

**Found by** an independent tester (a model), importing a spreadsheet.

**How it showed.** A sheet had `expires_at` and a helper column, `Expires At`. The import refused the pair. With `--ignore-columns "Expires At"` it succeeded and dropped both, so a grant that had ended in 2020 allowed for good. `caveat` and `Caveat?` did the same.

**Cause.** Ignored names were compared without their case and spacing, as the columns' names are.

**Fix.** If several columns could hold one field, only an exact name ignores one, and columns of the very same name are refused. The refusal says so. A table's lone column is still found by any spelling. A line of JSON does not show whether other lines have a twin, so there a name that Pemba would read must be given exactly.

**Cost.** An import of JSON Lines that ignored such a name by another spelling is now refused.

**Test.** `TestIgnoringOneOfTwoLikeColumnsKeepsTheOther` and `TestALineOfJSONLosesNoFieldToItsAbsentTwin` failed without the fix.
