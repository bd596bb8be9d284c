# A schema in several files with extended ids could not be written

State: fixed. de224f49 has it.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** `pemba schema write` said to join the files with `zed schema compile`, which does not know `use extended_ids`.

**Cause.** The command sent its file as it was, while `validate` and `schema plan` followed imports.

**Fix.** Compiling a schema with imports now also joins its files into one text, with every `use` line at the top, and compiles that as a server would. All three commands share this, and `schema write` sends the result.

**Cost.** A name in one file that another file's `use` makes a keyword, such as a relation `self`, is now refused by `validate` too. No server would have taken it.

**Test.** `TestASchemaInSeveralFilesWithExtendedIDsCanBeWritten` fails without the fix. See also `TestImportsAreFollowed`.
