# A proxy followed a copied folder of `pemba serve`

State: fixed. It was a known issue.

**Found by** an independent tester (a model), who checked the argument for [copies](../succession.md#what-is-left).

**How it showed.** On real processes, the folder was copied while a proxy was idle. Eve was revoked directly, and the copy was started in the original's place. The proxy allowed her.

**Cause.** A voter [knows a copy by its files' times of birth](../copied-folders.md), but that of `pemba serve` disregarded them, so that no start should need a command.

**Fix.** It still starts at once, but begins a forked epoch, and logs that. Proxies and Go clients refuse it until `pemba promote`. The folder counts as a copy until the fork is applied, so a crash cannot lose it.

**A backup that is written over the folder** keeps the files' births, and an independent tester (a model) showed that it then passed. The voter now makes a new file every 5 s and as it stops, which `TestAPrivateVoterRenewsItsBirthFileAsItRunsAndAsItStops` shows. A crash within 5 s of the backup still hides it.

**Cost.** Two more syncs every 5 s. A folder that is moved to another file system, or put back from a backup of files, needs the command. So would every restart on a file system that changed those times. Only ext4 has been tried.

**Test.** `TestACopyOfAPrivateVotersFolderServesAsAFork`.
