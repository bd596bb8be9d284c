# Work that may never end

State: partly fixed. X39.

**Found by** earlier tests and a reading of the journal and documents.

| Case | Cause | Now |
|---|---|---|
| A deletion with an Idempotency-Key, whose scan takes over 40 s, failed at every try. The Go client gives every deletion a key | A node chose no new snapshot 40 s after a keyed request arrived, since the log might have forgotten the key | Fixed. A slow request asks the log about its key every 10 s, and goes on while the log lacks it. It costs a keyed write one timer |
| A Watch that resumes inside a large import begins it again | A token names a revision, and no place within one | Open. It needs a new kind of token, and a stable order for an import's rows across nodes and merges |
| Any other large import, or any schema, makes a running `pemba import` validate again | The validators do not read other imports' rows | Open, and not tried. One of the rivals always commits, but a steady series of short ones can outrun a long one |
| The log is not trimmed while most regions lack some slot, so a voter's disk can fill | Those records are then the only durable copy | Stays. Trimming them could lose acknowledged writes |

**Tests.** `TestAKeyedDeletionOutlastsASlowScan` fails without the fix. `TestAWatchResumesInsideAnImport` is expected to fail. The third case has no test.
