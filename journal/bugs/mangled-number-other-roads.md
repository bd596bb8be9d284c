# Rewritten numbers still passed as ids in two places

State: fixed.

Found by an independent tester (a model), working on the fix of [mangled-number-loses-ban](mangled-number-loses-ban.md).

**How it showed.** A ban on `1E+14` in an OpenFGA store's CSV file imported, as did one on `1.2345678E7`, which is how Java prints a double, in any table.

**Cause.** A store's tables have a reader of their own, and the pattern needed a sign in the exponent.

**Fix.** Both readers share the check, which has that form too.

**Tests.** `TestATableOfTuplesHasNoIDThatWasRewritten`, and a case of `TestATableHasNoIDThatWasRewrittenAsAFraction`.
