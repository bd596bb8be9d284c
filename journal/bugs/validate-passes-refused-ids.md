# `pemba validate` passed assertions that a server refuses

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** `assertFalse` of `user:bob'`, with a stray quote, passed although Bob was a viewer. So did an e-mail address without `use extended_ids`, and a context of over 4 KiB.

**Cause.** The parser takes extended ids, and only relationships were held to the schema's choice.

**Fix.** Assertions and the keys of `validation` meet `Schema.CheckIDs`. Contexts meet the server's limits, in assertions and in relationships.

**Test.** `TestMistakesAreNamed` fails without the fix.
