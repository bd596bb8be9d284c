# The repeat of a saved large import said that nothing was imported, or was refused

State: fixed. X75.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** A keyed stream of over 10,000 rows was saved. Its repeat said "nothing was imported" through a node that was cut off, and FAILED_PRECONDITION after a relation had been dropped.

**Cause.** Both errors came before the log was asked about the key, and the wording ignored the key.

**Fix.** A keyed import words its errors as a keyed write does. Before any definite refusal, it reads the stream to its end and asks the log about the key.

**Cost.** A keyed stream with a row that does not fit the schema is refused only at its end.

**Test.** `TestTheRepeatOfASavedLargeImportIsNeverCalledUnsaved` fails without the fix. The script passes.
