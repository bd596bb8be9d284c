# LookupResources for a userset listed what a check denies

State: fixed. Caused in the work on the fourth version by the fix of X35, and never released.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** With `only_view = viewer - edit` and the row `doc:a#viewer@doc:a#edit`, a lookup for the subject `doc:a#edit` listed `a`, which a check denies.

**Cause.** The lookup replaces a permission by its expression, to avoid a whole check. But a userset is in itself, whatever that expression says.

**Fix.** The subject's own object always gets a whole check.

**Cost.** One check.

**Test.** `TestAUsersetIsInItselfWhateverItsPermissionSays` fails without the fix.
