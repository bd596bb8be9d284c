# Work that was not shipped

These entries describe the code in commit 3be771b. **Their figures do not describe the product**, which has only a part of that code.
The work was mostly features and speed, and never passed CI. Its separate commits were lost, so the hashes that the entries cite do not resolve.
A file named `added-to-NAME.md` has the lines that the work added to `journal/NAME.md`.

These entries record runs and checks of that commit as a whole: [each step beside its limit](roofline.md), [five regions](five-regions.md), [fault tests](added-to-fault-tests.md) and [changed tests](test-changes.md).

## What has been brought over

An entry moves to `journal/` when its code is ported. That has happened to [the port's loop](../event-loop.md), [batches of checks](../batches.md), [the skeleton's tracks](../skeleton-tracks.md), [the governor](../governor.md),
[subproblems](../subproblems.md), [the proxy](../proxy.md), [the routing key](../client-routing.md#knowing-every-owner), [the dispatcher of rounds](../rounds.md), [the history's files](../history-files.md), [cheaper merges](../merge-cost.md), [the backup that follows the log](../continuous-backup.md), [batches of writes](../write-batches.md) and [their door](../write-door.md).

The entries on [epochs](../epochs.md), [large schemas](../large-schemas.md), [undo](../audit.md), [balancers](added-to-balancers.md), [import files](../import-files.md), [lookups](../lookups.md) and [status](../status.md)
concern faults that the product has since addressed, in part by other means.
Where a fix was brought over from it, the bug's file in [../bugs](../bugs) says so.

## Designs that lost

These patches are of later work, and [the entry on upkeep](../upkeep.md#what-failed) has their figures: [folds in pieces](folds-in-pieces.patch) and [early folds](early-folds.patch).
[The lease](lease.patch) would fence a voter that ran alone through an override, and [the entry on lapses](../lapses.md#a-replaced-voter-that-runs) says what it costs.
Two small patches each end a wait and lose writes: [renewing a watermark while stopping](../bugs/slow-stop-loses-watermark.md), and [a refill from the newest mark](../bugs/emptied-voter-copies-whole-log.md).
Another [spares a voter that is short of room its marks](../bugs/idle-voter-copies-schema.md), and was hardly tested.
[Strained streams](strained-streams.patch) kept a watcher's news prompt, and [failed sound checks](../bugs/slightly-costly-checks-delay-revocation.md).
