# Tables, JSON Lines, and input that was cut short

Every form is turned into the text form, row by row, so parts, resuming and the naming of bad lines have one path. Fields are checked before they are
joined, or a `subject_id` of `eng#member` would become a userset. The form is told from the first lines and not from the name, since `psql | pemba import -` has none.

## Where we refuse rather than guess

| Input | The tempting reading | Why not |
|---|---|---|
| An unknown column | Ignore it, as `variants` expects | `valid_to` or `deleted_at` would be dropped, and access granted. The error prints the flag to pass |
| A row with fewer cells than the header | The rest are empty | The caveat and the expiry usually come last |
| A time with no zone | UTC | Access would last up to 14 hours too long |
| `NULL` as an id | A user of that name | It is an outer join that found nothing |
| Full rows above the header | Titles | That is what `sort` does to a file |
| An unclosed quote | The library's lazy quotes | In an ignored last column it swallows later rows in silence |

A pipe that ends inside a line is refused, and a saved file is not: whether the reader can seek tells them apart. A pipe cut between lines cannot be told from a whole one.

## What was tried on it

Exports of PostgreSQL 15 (`--csv`, `COPY` as text and with forced quotes, aligned, unaligned, `row_to_json`) and of SQLite gave the rows of the text form. The aligned and
unaligned ones failed at first, on psql's ruler and its count of rows. Of 115 variants of a CSV, a JSON Lines and a text file, none was misread. One ordinary form was refused,
the extra column. The other refusals were of broken names or JSON, and named the line and the cause.

The first version folded the names of columns for each row. A million rows took 2.6 s as text, 4.0 s as CSV and 13.1 s as JSON Lines, on four shared cores. Folding once gave 2.3, 2.8 and
7.7 s. JSON Lines are decoded on one core, through a map, which is what is left.

A dry run does not look for rows that exist. That would take an export of the cluster for a file of ten rows, or staging the whole file.

## What that missed

This section describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/import-changes-rows.md) says what the product took from it.

Those exports held no awkward values. `testdata/psql/write.sh` now has psql write seven tables in seven forms, and each must give its rows or name the cause.

| Value | What happened | Now |
|---|---|---|
| The id `//x/q3`, in the first column | The row was skipped as a comment | Tables have no comments |
| The id `idp\|77` before an empty ignored column | It was stored as `idp`, since extra empty cells were forgiven | They are forgiven only where no value can hold the delimiter |
| A note that begins with a quote, and a later one that ends with one | The rows between were taken into the note | A quoted line that is itself a sound row is an error, and so is a footer whose count is not met |
| `CORP\eng` through `COPY` | Its backslash was doubled | Refused if it would also be valid JSON when halved. `--backslashes` says which is meant, and `copy` decodes the format exactly |
| The integer 9007199254740993 | It was rounded | Refused |

`CORP\net` in plain JSON Lines is refused too, until `--backslashes literal` is given, because it cannot be told from a doubled newline. Of 82 variants of a CSV and a JSON Lines file with these values, none was misread.
