# `serve-testing` did not start if two files had one relationship

State: fixed.

Found by an independent tester (a model), working on `pemba serve-testing`.

**How it showed.** The start failed, unless the two copies fell in different writes. A bad row's error named no file.

**Cause.** Repeated declarations were dropped, and repeated relationships were not.

**Fix.** An exact repeat is dropped. Two rows that differ only in their caveat, context or expiry are refused, and the error names both files. Each row is checked against the joined schema, so that the error names its file and the row. It gives no line.

**Cost.** Files that differed so, far apart, used to load with the later row.

**Test.** `TestSeedFilesMayRepeatARowAndAreNamedForABadOne` fails without it. The script passes.
