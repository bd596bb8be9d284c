# A team cannot include a partial that has its prefix

State: fixed.

Found by an independent tester (a model), working on teams' parts of the schema.

**How it showed.** A key for `billing/*` can declare `billing/owned`, but `...billing/owned` is a syntax error.

**Cause.** The parser takes a path where a partial is declared, and only a word after `...`.

**Fix.** The parser takes a path there. The log holds a schema's text, and a node of version 7 could not compile it, so a write or a restore of such a schema is refused until cluster format 7.
That holds even if the `...` is in a partial that nothing uses. The name's form is not checked there, since a stored schema may have any word in such a partial.

**Cost.** `zed` and the commands of version 7 cannot parse a schema that uses this.

**Tests.** `TestAPartialWithAPrefixCanBeIncluded` was an expected failure. `TestATeamIncludesItsPartialOnceTheUpgradeHasEnded` covers the wait, and a partial that another team includes. `TestARestoreThatIncludesAPartialWithAPrefixWaitsForTheUpgrade` covers a restore.
