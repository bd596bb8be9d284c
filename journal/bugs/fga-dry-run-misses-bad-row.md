# The dry run of an OpenFGA store missed a context that was too large

State: fixed. I4.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** With a context of over 25,000 bytes, the dry run passed. The import wrote the schema, and failed.

**Cause.** The translation did not apply the importer's limits.

**Fix.** It calls the importer's own check of them.

**Cost.** None.

**Test.** A case of `TestAStoreIsTranslatedOrRefusedByName`.
