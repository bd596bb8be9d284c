# A schema in several files with extended ids cannot be written

State: open.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** `pemba schema write` says to join the files with `zed schema compile`, which does not know `use extended_ids`.

**Cause.** The command sends its file as it is, and nothing prints a schema with its imports joined.

**Not yet tried.** Joining the texts must move each file's `use` lines to the top, which can make a name in another file a keyword.

**Test.** `TestASchemaInSeveralFilesWithExtendedIDsCanBeWritten` is expected to fail.
