# Ignoring a column dropped the expiry that had a like name

State: fixed.

**Found by** an independent tester (a model), importing a spreadsheet.

**How it showed.** A sheet had `expires_at` and a helper column, `Expires At`. The import refused the pair. With `--ignore-columns "Expires At"` it succeeded and dropped both, so a grant that had ended in 2020 allowed for good. `caveat` and `Caveat?` did the same.

**Cause.** Ignored names were compared without their case and spacing, as the columns' names are.

**Fix.** A column that could hold a field is ignored only by its exact name. Another spelling is refused unless it names a twin beside it, and so are columns of the very same name.

Our first fix still found a table's lone column by any spelling. A second tester imported two files at once, of which only one had the twin, and the other lost its expiry (`second-file-loses-expiry`).

**Cost.** An import that ignored such a name by another spelling is now refused.

**Test.** `TestIgnoringOneOfTwoLikeColumnsKeepsTheOther` and `TestALineOfJSONLosesNoFieldToItsAbsentTwin` failed without the fix.
