# Writing the unchanged schema kept a large import from committing

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** An import of 2 million rows took 13 s alone. While a client wrote the same schema 17 times a second, it lost every attempt.

**Cause.** The log rejected an import after any Schema record, in the belief that its shares were laid out for one revision of the schema. They are not: a node binds a share to its plan as it links it in.
The validators of `pemba import` also began again at any such record.

**Fix.** A record that repeats the schema's text spoils nothing. The validators carry on past schemas, as [work-that-may-never-end](work-that-may-never-end.md) describes.

**Cost.** None that was seen. The same import now takes 17 s beside the writer.

**Test.** `TestTheSameSchemaSpoilsNoImport` and `TestSteadySchemasAndImportsDoNotStarveACommit` fail without the fix. The script passes.
