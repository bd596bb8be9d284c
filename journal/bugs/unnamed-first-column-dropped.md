# A first column with no heading was dropped, whatever it held

State: fixed.

Found by an independent tester (a model), working on imported files.

**How it showed.** A row that was marked "revoked" in such a column was imported as a grant.

**Cause.** The column was taken for the index that pandas writes. In JSON Lines, any key without a letter or a digit was dropped too.

**Fix.** The column must be empty in every row, or have a number in every row that differs from the last two. A column of 0 and 1 fails that by its third row, and an index that was filtered or sorted passes. Any other value in a column with no name is an error that says so.

**Considered.** Requiring 0, 1, 2 would refuse every frame that was filtered. Requiring distinct numbers takes memory for each row, and refuses frames that were joined.

**Cost.** An index of words, or one that repeats as after `explode`, needs a heading and `--ignore-columns`. A column of distinct integers that mean something else still passes for an index.

**Tests.** `TestAFirstColumnWithNoNameMayOnlyNumberTheRows` and `TestNoOtherColumnWithoutANameIsDropped`.
