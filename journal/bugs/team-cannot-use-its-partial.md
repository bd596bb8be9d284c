# A team cannot include a partial that has its prefix

State: open.

Found by an independent tester (a model), working on teams' parts of the schema.

**How it showed.** A key for `billing/*` can declare `billing/owned`, but `...billing/owned` is a syntax error.

**Cause.** The parser takes a path where a partial is declared, and only a word after `...`.

**What is left to try.** Taking a path there is one line, and passes the test. It was taken out again, because the log holds a schema's text, and a node of version 7 could not compile that record in a rolling upgrade. The syntax must wait for cluster format 7, as extended ids waited for theirs.

**Test.** `TestAPartialWithAPrefixCanBeIncluded` is an expected failure.
