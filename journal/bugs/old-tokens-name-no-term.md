# A lost write's token from before format 4 can pass

State: open.

**Found by** a reading of [the fix for reused revisions](reused-revisions.md).

**How it shows.** Every disk is copied during an election at format 3, and later put back. The copy commits a record that the next leader had replaced, and the replacement's token passes.

**Why it stays.** Such a token names no term, so it is the same, byte for byte, as the token of the copy's record. Only refusing every token of the earlier releases would tell them apart.

**Test.** `TestALostWritesTokenFromBeforeTermsIsRefused` is expected to fail.
