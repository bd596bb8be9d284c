# `serve-testing` did not start with a thousand large contexts

State: fixed.

Found by an independent tester (a model), working on `pemba serve-testing`.

**How it showed.** 1,000 grants of 20 KB each failed the start.

**Cause.** The seed was cut into writes by count alone, and a request may have 16 MiB.

**Fix.** A write also ends at 4 MiB.

**Cost.** None.

**Test.** `TestASeedMayBeLargerThanOneWrite` fails without it. The script passes.
