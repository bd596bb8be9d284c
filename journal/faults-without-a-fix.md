# Faults that are argued to have no fix

**The problem.** Several faults stood in the manual as assumptions. Each has since had an attempt at a fix, and where some of it remains, its file argues that no more is possible. An author is a poor judge of that, so a reader (a model) that wrote none of them checked each argument.

**The test.** An argument holds if it gives two histories that the system cannot tell apart, and that need different answers. That shows only that no *answer* suits both. So it must also show why the step cannot be refused in both, since a refusal is right for what is ambiguous.
That is how [a stored dead ban](bugs/stored-dead-ban.md) came to be fixed after it had been given up.

| Fault | Verdict |
|---|---|
| [old-tokens-name-no-term](bugs/old-tokens-name-no-term.md), [copys-token-passes-after-merge](bugs/copys-token-passes-after-merge.md), [swapped-table](bugs/swapped-table.md) | Holds. Earlier releases did not record what is needed, and their data and tokens must go on working |
| [restore-loses-later-writes](bugs/restore-loses-later-writes.md), [revoked-key-still-writes](bugs/revoked-key-still-writes.md), [limited-key-learns-members](bugs/limited-key-learns-members.md) | Holds. To refuse both histories is to refuse every restore, write or share |
| [import-changes-rows](bugs/import-changes-rows.md), [cut-stream-looks-whole](bugs/cut-stream-looks-whole.md), [later-pages-are-old](bugs/later-pages-are-old.md) | Holds, for the formats and clients that others define. A fix of the last was built, and taken out since it let a copy have a grant without its ban |
| [undo-of-half-a-transfer](bugs/undo-of-half-a-transfer.md), [undo-takes-repeat-for-round](bugs/undo-takes-repeat-for-round.md) | Holds. The refusals were built, and refuse an undo's ordinary uses |
| [lone-voter-clock-ahead](bugs/lone-voter-clock-ahead.md), [grown-old-disk](bugs/grown-old-disk.md) | Holds. The refusal would meet every boot or cold start, and the operator knows no more than the voter. The second did not hold for disks that were copied file by file, and [those now wait](copied-folders.md). It does not cover the cases [below](#where-a-fix-is-left-to-try) |
| [staging-copy-reaches-real-voters](bugs/staging-copy-reaches-real-voters.md) | Holds. The copy has all that a member has |
| [stopped-node-clock](bugs/stopped-node-clock.md) | Holds only for checks that are answered within a region, and only if the hardware clock stops too, which nodes now read. The sound design is `fully_consistent` for every check, which gives up the service's purpose |
| [reused-revisions](bugs/reused-revisions.md) | **Did not hold in general**, since a token that named its record's contents would be refused. The fault has since been narrowed, and the file now argues that such tokens need memory which grows with every batch. A second reader found that to be a cost, and no proof. Such tokens have since been built, measured and taken out |
| [stray-taken-for-successor](bugs/stray-taken-for-successor.md) | **Did not hold.** A client could fail every call until it is restarted, at the cost of following no restore. It has since been fixed for as long as the original can be reached. A second reader called the rest a choice, and it is now also fixed for a stray that has run beside the original |
| [routing-key-gives-hash-key](bugs/routing-key-gives-hash-key.md) | **Holds only for existing clusters**, and for choosing a slot. A new cluster could have a second key for the rest of an ID, and now does |
| [two-voters-at-one-address](bugs/two-voters-at-one-address.md) | **Did not hold.** It showed an ambiguous restart, and chose to resume. The voter now waits, which fixes it |
| [doubted-time-dates-writes-early](bugs/doubted-time-dates-writes-early.md) | **Did not hold.** A write's true time is unknown, but a selection by time can be refused, and now is |
| [newer-drops-lost-token](bugs/newer-drops-lost-token.md) | **Did not hold** for restores, and is fixed for them. For disks that are put back, it holds only for a token of a fixed length |

The arguments about faults that only refuse or delay calls also hold: anonymous-connections, demoted-voter-cannot-stand-in, diverged-voter-poisons-the-log, idle-close-cuts-running-write, lone-voter-waits-for-learner, resumed-vm-refuses-checks and unused-endpoint-after-cold-start.
That of deep-groups-have-one-home holds for denials alone.

## Where a fix is left to try

Four of those faults were later narrowed. Another reader (a model), who wrote none of those fixes, then read the arguments for what remains, and ran nothing. None of the four covers all of its remainder.

| Fault | What the argument shows | What is left to try |
|---|---|---|
| stray-taken-for-successor | A stray that is made in the outage looks like a successor. But both could be refused until one is declared, so to follow it is a choice | Declare every restore. Save the time at which a history began, since a stray that merely restarts now passes for declared. Greet more often than every five minutes. Let a new client be told its cluster |
| newer-drops-lost-token | No text of a fixed length can name any number of epochs. But the token could grow, or be marked and refused, so to drop a part is a choice | Letting it grow has since been built and reverted, as it refuses sound tokens. Have tokens name their epoch, since the one pair in 1,024 comes from their encoding alone |
| stopped-node-clock | It holds for a freeze that stops every clock | The last 50 ms are a cost, and no proof: the hardware clock could be read for each batch of checks. A clock that runs slow could be compared with it over seconds, where only one reading's gain now counts |
| grown-old-disk | It holds if no message from the real log can arrive | Have the voters go on calling the addresses of those that were replaced, since a wholly replaced membership leads with nothing cut off. Listen longer, for callers that are very distant. Redial beside an old connection that is silent |

[doubted-time-dates-writes-late](bugs/doubted-time-dates-writes-late.md) has a fix left to try too, for the times after the clocks were corrected. Nobody else has read its argument.
