# Three voters' filled disks get no space back after a trim

State: open. The cause is not known, and no test in the project shows it yet.

**Found by** an independent tester (a model), trying to break [another fix](restart-keeps-cut-log.md).

**How it showed.** Three voters' disks of 64 MiB were filled, and the log was then trimmed. Writes of 250 rows stayed refused for the three to five minutes that were watched, and status said that nothing was wrong. It showed in three runs of three, one with no idempotency key.
A lone voter recovered in 90 s. In one run, 25 s of small writes brought the space back.

**A guess.** The disks rest [just above their floor](nearly-short-voter-refuses.md), so no voter finds that it is short and reclaims space, while each refuses a write by its size.
