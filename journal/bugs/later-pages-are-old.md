# Later pages of a read or export list rows that were revoked since the first

State: not a fault. A read is [of one snapshot](../../docs/tokens.md#paging). X13.

**Found by** earlier tests and a reading of the journal and documents.

**How it shows.** With `fully_consistent`, a second page that is asked for a minute later still lists a deleted row.

**Why it stays.** The pages of a read or export are promised to be one snapshot, as in SpiceDB, and `zed backup` depends on that. Serving each page from the newest snapshot would give a backup a grant from one moment and miss its ban from another. Refusing a cursor after 5 s would keep any large export from ending.
Lookups and checks, which decide access, are as fresh as they ask on every page, and a read's cursor is refused if its snapshot lacks the request's token.

**Test.** `TestALaterPageIsOfTheFirstPagesSnapshot`.
