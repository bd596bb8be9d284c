# `client.Newer` drops the token of a lost write after 24 later leaders

State: open. No fix is possible within a token's length.

**Found by** a reading of the promises that the fifth version had weakened.

**How it shows.** A program keeps one token for a document with `client.Newer`. A revocation is lost, as in a restore, and checks with that token are rightly refused. Once it has been joined with tokens of 24 later terms that reach further, the lost part is dropped, and checks are answered without the revocation.

**Test.** `TestNewerKeepsATokenThatMayBeOfALostWrite` is expected to fail.

## Why no fix is possible

`Newer` makes no call, and programs were told to leave room for 1,024 characters. Of the tokens of many terms, any one may be of a lost write, and each has a random name and a signature that a node must see. So no text of a fixed length stands for them all.
In one history the dropped token's write was lost, and the check must be refused. In another it was kept, and the check must be answered. The text is the same in both.

| Design | How it fails |
|---|---|
| Keep them all, as the fourth version did | Its names changed only at a cold start. They now [change with each leader](../token-terms.md), which ended a wrong answer, so after 29 elections a token would not fit its column |
| Return a token that is always refused | Every document that is written under 25 leaders would be locked for good, though nothing was lost |
| Ask a node which parts it has | A `Session` does so with each check, and keeps few. It cannot mend programs that call `Newer` |
