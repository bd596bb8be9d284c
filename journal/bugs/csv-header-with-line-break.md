# A CSV file was refused if a heading had a line break

State: fixed.

Found by an independent tester (a model), working on imports of spreadsheets.

**How it showed.** A wrapped heading, which is valid CSV, gave an error about the number of cells.

**Cause.** The header was parsed from one line, and the parser's error about the open quote was ignored.

**Fix.** A line that ends inside a quote is no header yet. Each line is tried as the end of a header that began on one of the lines before it. Reading ahead was not chosen, since a stray quote in a title would then take in rows.

The first form of the fix let two stray quotes take rows into a heading, which the advised `--ignore-columns` then dropped. A second tester found that (`wrapped-header-swallows-rows`). A heading with a line as wide as a row is now no heading, which `TestAStrayQuoteInAHeaderHidesNoRow` holds.

**Cost.** None.

**Test.** `TestAHeadingMayHaveLineBreaks` fails without it. The script passes.
