# An OpenFGA condition cannot have a parameter that is a keyword here

State: open.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** A model with `condition listed(permission: string)` is refused with a syntax error in its translation.

**Cause.** Parameters keep their names, and the schema's parser takes this one for a keyword.

**Not yet tried.** A new name must also be put into the expression and into every stored context. To let the parser take keywords there needs a cluster format, since earlier releases could not load such a schema.

**Test.** `TestAParameterMayBeNamedAsAKeyword` is expected to fail.
