# Checks stop while most voters' disks are full to the last byte

State: open. `TestChecksGoOnWhileTheVotersDisksAreFullToTheLastByte` is expected to fail.

**Found by** the developer who made [full disks wait](full-disk-ends-process.md), on real processes.

**How it shows.** Another program takes every free byte of most voters' disks, or of the disk of `pemba serve`. Writes are refused at once. On disks of 300 MiB, checks went on for about 15 s, and were then refused until there was room. Writes then wait for their deadline, as in any outage of the log.

**Cause.** A proof of freshness needs a recent commit, and a commit needs a write to the log's journal.

**Left to try.** A ballast file that the journal may draw on, a few pages at a time. An idle log writes little, so 32 MiB might last for hours. It would not help once the journal must be flushed, and it changes every floor of free space. It was not built.
