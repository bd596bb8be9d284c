# A second restore does not repeat the first one's warning

State: open. A fix seems possible, and has not been tried.

**Found by** an independent tester (a model), working on the fix of [restore-forgets-names](restore-forgets-names.md).

**How it shows.** A backup of the fifth release is restored, with a warning that it lacks keys and names. That cluster's own backup lacks them too, and is restored with none. Nothing more is lost.

**Cause.** The first restore does not tell the cluster what its backup lacked.

**What to try.** The restore could inherit one reserved name that stands for the missing ones, and one reserved key, which would age as the missing keys do. A later restore would warn when it met either.

**Test.** `TestASecondRestoreSaysWhatTheFirstLacked` is expected to fail.
