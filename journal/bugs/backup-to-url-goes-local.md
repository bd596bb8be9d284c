# A backup to a URL was saved in a local folder

State: fixed.

**Found by** an independent tester (a model), working on backups.

**How it showed.** `pemba backup s3://bucket/once` exited with 0, and had made a folder named `s3:`. With `--follow`, status called that backup current.

**Cause.** To the file system a URL is a relative path. `--data`, `--dir`, `pemba credentials` and the config file took one in the same way.

**Fix.** `config.CheckPath` refuses a URL. The config file applies it to its five paths. The root command applies it to every flag and argument that its help calls a `DIR` or a `FILE`, so a new flag needs no code of its own.
It also refuses `s3:/bucket`, which a tool that cleans paths makes of a URL, and the `s3:bucket` and `host:/folder` of other backup programs.

**What that missed.** The first pattern listed forms. An independent tester (a model) tried 16 spellings on the real program, and 11 were still saved locally, such as `ops@vault:backups`, `backup-host:pemba` and `s3:2030-backups`.
The check now has scp's rule, which refuses any colon before the first slash. That rule had been rejected because backups are often named for a time, as in `backup-09:30`, so the colons in a time of day do not count.

**Cost.** A relative path such as `copy:a` must be written `./copy:a`.

**Tests.** `TestNoCommandTakesAURLForAPath` and `TestNoSettingTakesAURLForAPath` fail without the fix, and `TestAURLIsToldFromAPath` fails with the first pattern.

Since [backups in a bucket](../buckets.md), `backup` and `restore` take `s3://` for what it is. Every other URL is still refused.
