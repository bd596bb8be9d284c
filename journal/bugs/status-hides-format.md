# Status never showed that an upgrade had ended

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The changelog said to wait for a format that the text never named.

**Cause.** It was named only while some member held it back.

**Fix.** It is always named.

**Cost.** None.

**Test.** `TestTheTextNamesTheFormatOnceAnUpgradeHasEnded` fails without the fix.
