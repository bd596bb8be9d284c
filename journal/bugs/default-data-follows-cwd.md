# The default data folder followed the working directory

State: fixed. X53.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** With no `data` in the config file, processes were restarted from a second directory, where each refilled a new folder. A later start from the first directory took the stale ones, and a revocation was lost.

**Cause.** The default was added after the file's paths had been resolved against its folder.

**Fix.** The default is `pemba-data` beside the config file. A process refuses to start if the working directory has another `pemba-data` with its name in it, since an earlier release may have kept the newest data there.
With no config file there is nothing else to start from, so the default is still in the working directory, as `pemba serve`'s is.

**Cost.** Whoever relied on the old default from another directory must set `data` before the upgrade.

**Test.** `TestDefaultDataIsBesideTheConfigFile`.
It fails with the old default put back. The script now passes.
