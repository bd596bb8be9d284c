# Two ordinary cells were refused with errors that hid their cause

State: fixed.

Found by an independent tester (a model), working on imports of spreadsheets.

**How it showed.** The expiry `9999-12-31 23:59:59` with a zone west of UTC gave a parser's error about text that the file did not have. The id `1,23457E+11` got the list of allowed characters.

**Cause.** The zone moved the time into the year 10000. The pattern for rewritten numbers knew only the decimal point.

**Fix.** An expiry past either end of the API's range becomes that end. The pattern takes a comma too.

**Cost.** None.

**Test.** `TestAZoneMovesNoExpiryPastTheLastYear` and `TestANumberWithADecimalCommaIsBlamedOnTheSpreadsheet` fail without it. The script passes.
