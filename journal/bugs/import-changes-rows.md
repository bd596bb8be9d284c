# An import dropped or changed rows, and succeeded

State: fixed, but for a cut between the lines of a form that has no end, for which no fix is possible. X5.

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

**A cut in the first 4 KiB.** The rule on size rested on a guess about writers: a dropped connection, a paste or `head -c` can cut anywhere. A short file with no last newline has two readings like any other, so it is now refused too, with the remedy.
That breaks the fifth release's word that such a file is taken, and editors that save no last newline are common: seven of our own tests had left it out. A wrong id can give access to a stranger, and the remedy is one key, so the refusal won.
An OpenFGA store is held to it when it is imported. `pemba validate` stores nothing, and still takes a short file.

**Pemba's own exports.** The last line of an HTTP stream [has a mark](cut-stream-looks-whole.md). To require it would refuse every export of an earlier release, and of SpiceDB. So each other line now has a mark too, a tab before its last brace, and a file that ends in such a line is refused.
A field `"last": false` was built first, and dropped since strict readers refuse it.

**An OpenFGA store's YAML.** A tuple takes several lines, so a cut between two of them could take the last tuple's condition, or values of its context, and so grant more.
This was given up at first, in the belief that a refusal would meet whole exports. But the source of `fga store export` shows that it always writes `tests` after the tuples.
So a file that ends in a tuple is now refused if further lines could have added to its condition, and so is one that has an export's layout and no tests, which may have lost bans. YAML's own end mark, `...`, says that a file is whole.
To refuse every file that ends in a tuple would meet every typed list of tuples. An export that is cut before its first tuple still reads as a model alone, and grants nothing. If the model has conditions, the check parses each file once more.

## Why no fix is possible

For the rest, take two histories. In one, a program means to write rows A and B, and dies after A's newline. In the other it means to write only A. The importer gets the same bytes from both, and through a pipe the same end of input, since the shell keeps the writer's exit code to itself.
The first must be refused and the second imported. Only a form that has an end tells them apart, and text, CSV and JSON Lines have none, by standards that other programs write to.

| Design | How it fails |
|---|---|
| Require a closing line or a count of rows | It refuses every file that psql's CSV, pandas, a spreadsheet or zed writes |
| Take such a line or a flag if it is given | It helps only those who already know of the danger, and they can check their writer |
| Refuse sizes that are a multiple of 4 KiB | One whole file in 4,096 is refused with no remedy, and a writer that flushes each line is missed |

## Cost and tests

**Cost.** A context such as `CORP\net`, whose JSON has two readings, needs `--backslashes literal` in every form but CSV. A `//` line below a table's header is now a bad row. A program that joins its rows with newlines must add a last one.

**Test.** `TestWhatPsqlWroteGivesItsRowsOrNamesTheCause` reads 49 files that psql wrote, and `TestAnAlignedTableThatIsCutShortIsRefused` cuts one at every byte. Both scripts pass. `TestAFileThatWasCutInsideItsLastIDIsRefused` and `TestNoCutOfAFileChangesARowInAnyForm` fail without the rule on the last line, and `TestNoCutOfAnExportOrAReadIsImported` without the marks. `TestAStoreThatIsCutBeforeATuplesConditionIsRefused`, `TestNoCutBetweenLinesChangesATuple` and `TestAnExportThatIsCutAmongItsTuplesIsRefused` fail without the rules for YAML. `TestAFileThatWasCutBetweenLinesIsRefused` is expected to fail.
