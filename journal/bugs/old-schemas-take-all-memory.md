# Checks at many old schemas took all the memory

State: fixed.

**Found by** an independent tester (a model), working on memory.

**How it showed.** A schema of 400 KB had twelve versions in the history. With 200 callers checking at those snapshots, a node with a limit of 450 MiB passed 1,200.

**Cause.** The cache kept two such plans, and evicted even those that were being compiled. So nearly every call compiled its own, all at once and uncharged. Each also copied the schema's text first.

**Fix.** A past plan is shared for as long as any call holds it. One is compiled at a time, and the call that does so first pays 50 times the text's size. Only that call reads the text.

**Cost.** Calls at many different old schemas wait for each other. A plan is charged only while the call that compiled it lasts.

**Test.** `TestCallsShareThePlanOfAPastSchemaHoweverManyAreInUse` fails without the fix.
