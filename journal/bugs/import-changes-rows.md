# An import dropped or changed rows, and succeeded

State: fixed, but for a cut that cannot be seen, for which no fix is possible. X5.

**Found by** earlier tests and a reading of the journal and documents, and an independent tester (a model), working on the operator's tools.

**How it showed.** The import and its dry run succeeded, with other rows than the file had.

| Value | What happened | Now |
|---|---|---|
| The id `//x/q3`, in the first column | The row was skipped as a comment | Tables have no comments |
| The id `idp\|77` before an empty ignored column | It was stored as `idp` | Extra empty cells are forgiven only where no value can hold the delimiter |
| Two stray quotes in an ignored column | The rows between them became one cell | A quoted line that is itself [another row](csv-with-multiline-first-column-refused.md) is an error |
| `CORP\eng` through `COPY` | Its backslash was doubled | Refused if it would also be valid when halved, until `--backslashes` says which is meant |
| The integer 9007199254740993 | It was rounded | Refused |
| psql's table, cut short | The footer was never compared | The count must match, and an aligned table must reach its end |

**Cause.** The reader forgave what it could not explain, so that more forms would import.

**Fix.** Whatever has two readings is refused with its cause. Most of this comes from the [unshipped work](../import-files.md#what-that-missed).

**A cut inside the last id.** `doc:plan#viewer@user:12345` cut after `12` is, byte for byte, the whole file `doc:plan#viewer@user:12` as an editor saves it, with no final newline. That was first thought to have no fix.
But size tells the two apart: a failed writer leaves whole blocks, and typed files are short. A file of 4 KiB or more is now refused if its last line has no end and could be the start of another row.
The old advice to write `.gz` was wrong for `writer | gzip`, which finishes its file when the writer dies, so the rule applies to the unzipped bytes too.
Refusing only multiples of 4 KiB would spare more whole files, but would miss a broken download, and a file whose header another program wrote.

**What has no fix.** Input that is cut between lines is whole, shorter input, and so is a file that is cut in its first 4 KiB. docs/import.md says so.

**Cost.** A context such as `CORP\net`, whose JSON has two readings, needs `--backslashes literal` in every form but CSV. A `//` line below a table's header is now a bad row. A program that joins its rows with newlines must add a last one.

**Test.** `TestWhatPsqlWroteGivesItsRowsOrNamesTheCause` reads 49 files that psql wrote, and `TestAnAlignedTableThatIsCutShortIsRefused` cuts one at every byte. Both scripts pass. `TestAFileThatWasCutInsideItsLastIDIsRefused` and `TestNoCutOfALargeFileChangesARowInAnyForm` fail without the rule on size.
