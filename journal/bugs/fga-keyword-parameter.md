# An OpenFGA condition could not have a parameter that is a keyword here

State: fixed. de224f49 has it.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** A model with `condition listed(permission: string)` was refused with a syntax error in its translation.

**Cause.** Parameters kept their names, and the schema's parser takes this one for a keyword.

**Fix.** Such a parameter is renamed, with a note, as other names are. CEL's own parser finds its uses, so fields and strings that are spelt alike stay. The contexts of tuples and tests are renamed with it.

**Not chosen.** Letting the parser take keywords there would need a cluster format, and zed could not read the schema.

**Cost.** The application must send the new name. A check that sends the old one is conditional.

**Test.** `TestAParameterMayBeNamedAsAKeyword` fails without the fix.
