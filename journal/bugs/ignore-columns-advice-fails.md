# The advised `--ignore-columns` gave the same error again

State: fixed.

Found by an independent tester (a model), working on imports of spreadsheets.

**How it showed.** For the heading `Notes, misc` the flag split the advice in two. For a Windows-1252 letter the advice had a Go escape.

**Cause.** The error quoted the headings as they were, though the flag and the shell each give some characters a meaning. It also cut them off at 200 characters.

**Fix.** Names are compared by their letters and digits alone, so the advice has `_` in place of any other character but a space or a dash.

**Cost.** None.

**Test.** `TestTheAdvisedColumnsCanBeTypedAndAreThenIgnored` fails without it. The script passes.
