# A valid CSV file was refused if its first column held several lines

State: fixed. It came with the fix of [import-changes-rows](import-changes-rows.md), and was never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A file from `psql --csv`, whose ignored first column held a note of two lines, failed with "a quote opens here". So did a note in any column with a line such as `red, green, blue, black, white, pink`.

**Cause.** The guard against stray quotes refused a quoted cell if any later line was a sound row by itself. With the note first, the last line holds all of the row's own values, so it always is one.

**Fix.** A line counts only if it is another row than the one that is read, and names a type of the schema. With `,` or `;`, a first or last line does not count by itself, since prose can complete it.

**Tried and dropped.** Refusing whenever any line is another row. With the note just before the last column, `"Hello, world` then made `world` a subject.

**Cost.** A note that quotes a whole row of the same table is still refused, and so is one whose own tab or `|` completes its first or last line. Those have two readings.
Between two stray quotes, a row that is bad in itself, or names no known type, is not noticed unless a sound one is hidden with it.

**Test.** `TestAQuotedNoteOfSeveralLinesImportsInAnyColumn` fails without the fix, and `TestStrayQuotesInAnyColumnHideNoRow` holds the guard. Both scripts pass.
So do files that psql wrote as CSV, with the note in each of six columns.
