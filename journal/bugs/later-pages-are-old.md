# Later pages of a read or export list rows that were revoked since the first

State: open, with no possible fix that keeps a read [one snapshot](../../docs/tokens.md#paging). `TestAFullyConsistentPageListsNoRevokedRow` is expected to fail. X13.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** With `fully_consistent`, a second page that is asked for a minute later still lists a deleted row.

**Cause.** A cursor asks for its own snapshot, and `fully_consistent` for the newest. The cursor wins.

**Tried.** Commit 2453ba3c served such a page of a read from the newest snapshot. An export stayed at the cursor's, scanned the newest beside it, and failed at the first row that differed. Its tests passed.
The commit "api: keep later pages of a read or export at the first page's snapshot" took it out again. SpiceDB refuses a cursor whose request has changed, the consistency included. So every portable program repeats `fully_consistent` on each page, and relies on one snapshot.
The independent judge of the promises is such a program, and would have had to be changed.

| Design | How it fails |
|---|---|
| Serve the page from the newest snapshot | A ban is written behind the cursor, and then a grant ahead of it. The program's copy has only the grant, and nothing tells it |
| Leave deleted rows out of the cursor's snapshot | A grant behind the cursor is deleted, and then its ban ahead of it. The copy has only the grant |
| Refuse the page if any of its rows has changed | No answer is wrong, but a long read of a busy type, such as `zed relationship read --consistency-full`, can never end |

## Why no fix is possible

Two callers send the same two requests, with the same deletion between them. One is copying the data, was promised one snapshot, and needs the row. The other has seen the deletion, and needs the row to be gone.
The node cannot tell them apart, so any answer is wrong for one, and a refusal takes from the first a read that it was promised.

The second caller can make itself known. If it pages with `at_least_as_fresh` and brings the deletion's token, the cursor is refused, and it starts again. Lookups and checks, which decide access, are as fresh as they ask on every page.

**Tests.** `TestALaterPageIsOfTheFirstPagesSnapshot` holds the promise that was kept, and `TestCursorMustMeetItsRequestsConsistency` the refusal.
