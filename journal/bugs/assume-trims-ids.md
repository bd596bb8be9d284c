# An assumed group named `admins` and a space counted as `admins`

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** In `group:eng,admins #member@user:ana`, the second id granted as `admins`. So did a tab or a no-break space.

**Cause.** The parser trimmed each id after the first. `tuple.Parse` trimmed the whole relationship, and so the end of the subject's id too.

**Fix.** Nothing is trimmed but the spaces and tabs before a relationship, where no id can be. HTTP puts those there when it joins two headers.

**Cost.** `group:eng, ops#...` and a space before a comma are now refused. The manual showed neither.

**Test.** `TestTheHeaderOfAssumedRelationships` fails without the fix.
