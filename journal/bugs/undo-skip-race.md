# Undo restored a grant without its ban, if the ban changed after its preview

State: fixed. X69.

**Found by** an independent tester (a model), who checked a record of requests under load.

**How it showed.** A ban that had been put back by hand was lifted while the undo was in flight. The undo committed later, and said "skipped 0".

**Cause.** Rows that needed no update at the preview were dropped, so no attempt looked at them again, and the write did not depend on them.

**Fix.** Every row belongs to a part, each attempt decides all of them again, and the write depends on all of them: by name up to 1 MiB, and past that by their lists.

**Cost.** A larger proposal, and another attempt when such a row changes.

**Test.** `TestAnUndoThatCommitsAfterARivalHasSeenIt/lifting_a_ban_that_was_put_back` fails without the fix. The script passes.
