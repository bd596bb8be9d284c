# Additions to journal/import-files.md


## What that missed

Those exports held no awkward values. `testdata/psql/write.sh` now has psql write seven tables in seven forms, and each must give its rows or name the cause.

| Value | What happened | Now |
|---|---|---|
| The id `//x/q3`, in the first column | The row was skipped as a comment | Tables have no comments |
| The id `idp\|77` before an empty ignored column | It was stored as `idp`, since extra empty cells were forgiven | They are forgiven only where no value can hold the delimiter |
| A note that begins with a quote, and a later one that ends with one | The rows between were taken into the note | A quoted line that is itself a sound row is an error, and so is a footer whose count is not met |
| `CORP\eng` through `COPY` | Its backslash was doubled | Refused if it would also be valid JSON when halved. `--backslashes` says which is meant, and `copy` decodes the format exactly |
| The integer 9007199254740993 | It was rounded | Refused |

`CORP\net` in plain JSON Lines is refused too, until `--backslashes literal` is given, because it cannot be told from a doubled newline. Of 82 variants of a CSV and a JSON Lines file with these values, none was misread.
