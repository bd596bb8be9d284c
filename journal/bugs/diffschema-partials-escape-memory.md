# A schema with partials took far more memory than it was charged

State: fixed. It has no X number.

**Found by.** An independent tester (a model), working on schemas. Its script was lost, so the fixer wrote another.

**How it showed.** 24 DiffSchema calls at once, each of 19 KB that expands to 144,000 relations, took a node with a limit of 768 MiB past 1.2 GB.
A read-only key may call it. With schemas past the limit on parts, which were refused in the end, DiffSchema reached 911 MB and WriteSchema 873 MB.

**Cause.** A call was charged 24 bytes for each byte of text, but memory follows the parts. The same mistake was elsewhere. Text of short terms takes
60 bytes a byte. DiffSchema, WriteSchema, ComputablePermissions and DependentRelations were charged nothing for their work on the stored schema.
Comments in a partial did not count towards the 4 MiB, though a reply repeats them for each definition.

**Fix.** The compiler pays before it takes: for names as it reads them, for the expansion once it has measured it, and for one description or check
of the result. Calls on the stored schema pay by its parts, and a write for each kind of subject that it drops. A new schema's comments count each
time that they are included. The same loads now peak at 179 MB and 168 MB. `pemba validate` has no budget: it compiles one schema, which the limits bound.

**Tried, or ruled out.** One figure for each schema, for every use, charged up to three times what was measured, and would have refused legal schemas
on a small node. The estimates were compared with the live heap for eight shapes at the limits.

**Cost.** Calls on large schemas wait or are refused sooner when many come at once. A new schema whose partials' comments expand past 4 MiB is refused.

**Test.** `TestWorkOnASchemaIsChargedByItsPartsAndNotItsText` and `TestCommentsInPartialsCountEachTimeUnlessTheSchemaWasStored` fail without the fix.
The script passes.
