# A backslash in an OpenFGA tuple's context stopped its import

State: fixed.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** With `CORP\bob` in a context, the dry run passed. The import wrote the schema, and failed with advice about PostgreSQL's `COPY`.

**Cause.** The translated rows were read as a user's file, whose backslashes may have been doubled.

**Fix.** They are read literally, as those of a backup are.

**Cost.** None.

**Test.** `TestAnOpenFGAStoreWithABackslashIsImported`.
