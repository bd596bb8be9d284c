# `validate`, OpenFGA tests and a dry run passed what a server refuses

State: fixed. de224f49 has it.

**Found by** three new tests, which give seeded random files with awkward ids, values and times both to the commands and to a real node. The nesting had been a lead from reading the code. An independent tester (a model) found three of the cases at the same time, as validate-passes-refused-values.

**How it showed.**

| Command | What it passed |
|---|---|
| `validate` | An assertion whose context repeated a key, had an integer that would be rounded or half of a surrogate pair, or was nested past what the JSON API reads. A relationship whose expiry was outside the years 1 to 9999 |
| An OpenFGA store's tests | Such contexts, and those over 4,096 bytes. Invalid ids, and `user:*` as the subject of a check. Extended ids that only a check had, for which the schema lacked `use extended_ids` |
| A dry run of an OpenFGA store | A cluster that had another schema |

No answer differed where both gave one.

**Cause.** Each read a check's context with its own lenient parser, and the dry run never asked the cluster.

**Fix.** `scenario.ParseContext` reads both kinds of context with the server's parser and limits. OpenFGA tests check their ids, and the dry run reads the cluster's schema as the import does.

**Cost.** A dry run of an OpenFGA store now needs the cluster; `pemba validate` does not. A context that only gRPC would take fails too.

**Test.** `TestValidatePassesWhatAServerTakesAndAnswersAsItDoes` and `TestAnOpenFGAStoreThatPassesIsImportedAndItsTestsHold` fail without the fix. `TestADryRunPassesWhatAnImportTakes` found nothing. Each also passed once with 400 seeds or more.
