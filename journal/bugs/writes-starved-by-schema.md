# Writing the unchanged schema starved every write

State: fixed. X105.

**Found by** an independent tester (a model), working on writes.

**How it showed.** While one client wrote the same schema five times a second, a one-row DELETE through a distant region was ABORTED after 13 s.

**Cause.** Any Schema record spoilt every proposal from before it, and no reservation held a schema back.

**Fix.** A record that repeats the schema's text spoils no write, and [no import](import-starved-by-same-schema.md). Any reservation holds back a real change of schema, even if its request has read nothing.

**Cost.** A change of schema may wait for a request that it has spoilt twice.

**Test.** `TestWritingTheSameSchemaSpoilsNoWrite` and `TestChangesOfSchemaStarveNoWrite` fail without the fix. The script passes.
