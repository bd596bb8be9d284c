# Checks of version 8 and of its later fixes

Eight independent testers (models) took part. Three tried version 8 as it stood after the work on speed, and three tried the fixes that followed. Each find has its file in [bugs](bugs), but for the last, which is a known issue.

| Part | Finds | What held |
|---|---|---|
| A record of the core under faults | None | 12 million answers, 99,743 keyed retries and 192 faults, with full disks and changes of members. No lie was planted to prove that checker |
| The limits | A hot folder's edits; subjects' long lists; expired grants in the skeleton; a pattern compiled for each check | 8 million answers |
| Clients and tools | An early promotion; a watcher on a narrow link; short deadlines; a backup's new files; a restore under the chart; a restore's memory | 2.6 million answers, 12 restores, nine erasures |
| The first fixes | A backup written over a folder; two ways in which a write was sent twice | 2.2 million answers, 756 abandoned writes, 451 plans |
| The voters' fixes | A new leader after a step of the clocks; a pair that outlives an override; a refilling voter beside version 7 | About 120 lapses, and 27 full disks |
| The last fixes | A write of over 256 KiB with no deadline can land 45 s late | 2.8 million answers, 3,665 writes, 191 restarts of `pemba serve` |

No tester tried the fixes of the last three rows' finds, but for the backup and the two resends, nor the return of the call before a conditional write of the schema.

## The earlier testers' scripts

120 of them were run, chosen for touching what had changed. None showed its bug.

- 111 passed at once. Two more passed when they had their ports to themselves.
- Three need zed, and were left out. `replay-outlasts-watermark` did not finish on the crowded machine.
- `fully-consistent-drops-token`, `client-after-restore` and `balancer-switch-splits-client` stop at the refusal of a restore that has not been promoted. A tester that wrote none of that added one `pemba promote` after the restore, and changed no assertion. All three then pass.

## The judge

Two runs on fresh seeds passed after the last fix, one of them with restarts.

In a [rolling upgrade](floor-of-version-7.md), seed 2 reported that an undo's preview lacked a row. A tester went through the record, and found the product right. A write had removed the row by giving it an expiry that was past, and its replacement had since expired, so the manual requires the skip.
The judge takes such a row for merely shortened. With that corrected in a copy, the record's writes pass. Its reads were not judged again.
