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
| [lone-voter-clock-ahead](bugs/lone-voter-clock-ahead.md), [grown-old-disk](bugs/grown-old-disk.md) | Holds. The refusal would meet every boot or cold start, and the operator knows no more than the voter. The first did not hold for a machine that has had a time service, which now refuses until that has set its clock. The second did not hold for disks that were copied file by file, and [those now wait](copied-folders.md). It does not cover the cases [below](#where-a-fix-is-left-to-try) |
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
| stopped-node-clock | It holds for a freeze that stops every clock | Since done: the hardware clock is read for each batch of checks, and times the whole proof, so it also catches short freezes and a slow clock |
| grown-old-disk | It holds if no message from the real log can arrive | Have the voters go on calling the addresses of those that were replaced, since a wholly replaced membership leads with nothing cut off. Listen longer, for callers that are very distant. Redial beside an old connection that is silent. None of these was built, since each only makes a race less likely. [The config file](bugs/grown-old-disk.md#one-current-config-file-is-enough) is the rule that ends what can be ended |

[doubted-time-dates-writes-late](bugs/doubted-time-dates-writes-late.md) has since been fixed wherever the log has seen that its time was ahead. Its file says what remains.

## The remainders after declared succession

These were checked by an independent tester (a model), who wrote none of the fixes. It read the arguments, and showed each gap on real processes.

| Remainder | Verdict |
|---|---|
| [A copy with every token that a client has seen](succession.md#what-is-left) | Holds for snapshots: the bytes are those of a power cut, and to refuse both is to need a command after each. For a copied folder of `pemba serve` it is a choice, since files' times of birth could tell. A read or lookup over HTTP that finds nothing gives no token, so it protects nothing. Both have since been fixed ([the folder](bugs/client-follows-copied-folder.md), [empty replies](bugs/client-forgets-what-it-saw.md)) |
| [A frozen node](bugs/stopped-node-clock.md) | Holds for the node's data, if no hardware clock runs on. It **did not cover** the time of a lone voter that is frozen with its node, which [is now fixed](bugs/paused-lone-voter-keeps-expired-grants.md) |
| [A lone voter's clock](bugs/lone-voter-clock-ahead.md) | Holds for each of its four cases. The list lacked the pause, whose remainder is now the fifth |
| [Old snapshots of a membership](bugs/grown-old-disk.md) | The argument holds, but the stated condition **was too narrow**. [A node with the present config file](bugs/empty-node-follows-old-lone-voter.md) serves from them if that file lists only voters that the old log has had. The known issues now say so. A node with an empty disk has since stopped counting removed voters |

## The remainders of times, late writes, keys and names

These were checked by an independent tester (a model), who wrote none of the fixes.

| Remainder | Verdict |
|---|---|
| [Selection by time](bugs/doubted-time-dates-writes-late.md) | Holds if only the voters' clocks are asked. The stated condition **was too narrow**: a backup that ended before the clocks were put right lacks the log's mark, as real processes showed. That part has since been fixed: the follower notes changes from its own future |
| [A late write with no `Pemba-Not-After`](bugs/abandoned-write-lands-late.md) | Holds for a caller that states no deadline: until its hang-up arrives, it looks like one that waits. It is **no proof for a gRPC call with a deadline**. That has [since been fixed](bugs/abandoned-write-lands-late.md#a-deadline-without-the-header), but for time spent before the machine |
| [A write that has left its node when its key is removed](bugs/revoked-key-still-writes.md) | Holds. The argument for `pemba confirm-revoked` **missed a node that had left**, which is [now fixed](bugs/left-node-writes-after-confirm.md) |
| [Forgotten names of imports](bugs/refilled-node-forgets-names.md) | By reading, it holds once no audit trail or backup has the import either. The known issue lacked two cases: an upgrade that has not ended, and the removal of the only node with the name |
| [A node whose disk is as old as a lone voter's snapshot](bugs/empty-node-follows-old-lone-voter.md) | **Holds only if the node's file has listed the removed voters all along.** If they were taken out and put back, the node could tell. That part has since been fixed |

## The remainders of watermarks

A developer (a model) who had not written [the two arguments](watermark.md#the-two-losses-that-it-left) checked them, and showed both losses on real processes. It then wrote the fix, and the arguments for what is left.

| Remainder | Verdict |
|---|---|
| A voter that is put back with its memory | **Did not hold.** The other voters can tell by its clock, and [it now waits](lapses.md). What is left is [a snapshot that is seconds old](lapses.md#a-snapshot-that-is-seconds-old), and most voters at once |
| An override beside a replaced voter that is paused or frozen | **Did not hold.** Both histories can be refused, as they already were for a stopped voter, and now are |
| An override beside a replaced voter that runs | [Holds](lapses.md#a-replaced-voter-that-runs) if it runs as one of a majority. If it runs alone and meets another only later, to let it go on is a choice: the refusal [was built](unshipped/lease.patch), and has every long outage of a majority wait for all the voters |

## Refusals that version 6 did not make

Each of these made a promise about availability weaker. None stands in for a fix: version 6 went on in both histories, and was wrong in one. The same developer wrote these arguments, and ran nothing for them. Their verdicts [follow](#a-second-reading).

| Refusal | The two histories | What could still be won |
|---|---|---|
| [Keyed writes, once some keys are with no voter](bugs/partial-keys-pass-for-complete.md) | A grant arrives with an unknown key. It is new, or it is the retry of one whose key was lost, and which has been revoked since. A key carries no time | The Go client and the package for Node.js make their own keys, so they could say at which revision a key was made. One from after the gap cannot be a lost one. That was not built. It needs a new field in the clients, the nodes and the log, and spares one command in a recovery that already needs an operator |
| [A node whose file names a removed voter, after a cold start](bugs/empty-node-follows-old-lone-voter.md) | The log shrank, and nobody corrected the file. Or it shrank and grew again under the same names, and old snapshots have started. The node is empty, or its list has changed, so it has no memory of which | Nothing. A node that can tell already goes on |
| [A voter whose file lacks some members, after a cold start](bugs/grown-old-disk.md#one-current-config-file-is-enough) | The file is out of date, and the disk is right. Or the file is right, the log has shrunk, and the disks of the removed voters are old copies | Nothing. Only the listed voter that is missing knows which |
| [Expiry on a lone voter whose time service has not set the clock](bugs/lone-voter-clock-ahead.md) | The hardware kept the right time, or it is an hour ahead. No length of waiting tells which, and version 6 let a banned user in after its minute | Nothing. Calls that do not depend on expiry go on at once, where version 6 refused all for that minute |

The manual also lists more wrong clocks that a lone voter believes: a wrong time service, and a pause that nothing shows. Version 6 believed both, and did not say so. Voters that are paused together [now use their hardware clocks](bugs/voters-paused-together-keep-expired-grants.md).

## A second reading

An independent tester (a model), who wrote none of the fixes, checked the arguments of the last two sections, and those on [late writes, copies and leads](late-writes-copies-and-leads.md).

| Argument | Verdict |
|---|---|
| A replaced voter that runs in a majority | Holds. It covers more than the manual admitted: [voters that were given up beside a demoted one](bugs/paused-pair-outlives-override.md) go on when they wake, as real processes showed |
| A replaced voter that runs alone | **Does not hold.** Both histories can be refused, and [the lease](unshipped/lease.patch) does so, at the same kind of price as was accepted for a pause. It is an open fault whose fix was declined |
| A snapshot that is seconds old | **Holds only if the hypervisor moves the clocks on**, and does not justify the bounds. A return of 3 to 5 s whose connections survive does show in the clock, which is compared only as a stream opens. That, and 45 s in place of 15, are choices |
| Keyed writes once keys are lost | Holds for callers' own keys. It **does not hold for Pemba's clients**, which could date the keys that they make |
| A node's file that names a removed voter, and a voter's file that lacks members | Hold, by reading. A pause of most voters for 45 s now counts as such a cold start too |
| Expiry on a lone voter whose clock is unset; `Pemba-Not-After` while the time is in doubt | Hold. Both histories are refused |
| A late write with no deadline and no hang-up | Holds. To refuse both is to refuse every write without a deadline |
| A write that is saved up to 2 s after it has left for the log | Holds that some window remains: the hang-up may be in flight as the leader orders the write. The 2 s are **a choice, and no bound**, since they grow to 4 s and more with the write's size and with each try |
| A selection by time when every clock that is asked is wrong alike | Holds. To refuse both is to refuse every such selection |
| The name of an import whose only node is lost | Holds. To refuse until an operator accepts repeats was not discussed, and would make the risk a stated choice |
| A flood of whole handshakes | Holds for new connections from a peer's own address, but **is incomplete**: it does not say why a peer could not show a proof in its first message. It costs only availability |

## Known issues that still have an untried fix

A reader (a model) went through the harmful known issues, and ran nothing. It found eight with no checked argument, or with one that did not cover them.

| Remainder | What is left to try |
|---|---|
| [Names and keys that an old backup lacks](bugs/restore-forgets-names.md#why-no-fix-is-possible) | Nothing. That argument had not been checked. It holds, and covers idempotency keys too, since to refuse both histories is to refuse every new job |

The others have since been built: [late writes, copies and leads](late-writes-copies-and-leads.md) has each, and argues what remains. Those arguments have had [a second reading](#a-second-reading).

## Known issues with no expected failure

A reader (a model) matched each known issue with its test, and added eight. These still have none.

| Known issue | Why |
|---|---|
| A lone voter's clock in a pause that nothing shows; the times in a backup or an inherited trail | Feasible, and not written |
| A key that may check can pile ids on one node; an unpinned client takes the first cluster; a hardware clock that fails costs a trip | They are the design, and ordinary tests rest on it |
| A balancer's connection that exports have filled | Feasible, and not written. The simulated balancer has crashed the race detector before |
| A write of over 3.5 s that races changes of schema as the lead moves (seed 1401828) | It fails only in some runs |
| A flood of exports that delays other regions; checks that slow at an import's commit; a refill on a jittery network or on busy cores; a node that is overloaded as it reads its skeleton, or by a mesh just after; LookupSubjects without context | They are about speed on the real clock |
| A cgroup's limit that changes; the status page's open prompt | They need a real cgroup, or a browser's prompt |
