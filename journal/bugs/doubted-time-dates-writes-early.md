# A write that was made while the time was in doubt was selected by its early time

State: fixed. No check was answered wrongly.

**Found by** an independent tester (a model), whose checker compared the audit trail's times with the true ones.

**How it showed.** All five voters were killed. Three were started, one with a clock that was an hour slow, and `pemba voter override` was run. Nodes refused checks, since [the time was disputed](../log-time.md), but 29 writes were saved with times about 5.3 s early.

**Cause.** In a dispute the log's time goes on from its last record, so it lacks the length of the outage. A lone voter's does likewise until a true step is accepted. `--since`, `--until` and `--as-of` took that time for the true one.

**A wrong guess.** We first argued that no fix is possible, since nobody knows the true time: an outage of an hour with one slow clock reads the same as a short one with two fast clocks. A second reader (a model) saw that this holds for the record's time, and not for the selection.

**Fix.** A record that is made in doubt also bears the latest time at which it may have been made. For a lone voter's step ahead that is by the stepped clock, and otherwise there is no such limit. Any later record's limit, or its undoubted time, bounds the earlier ones too.
`change.Boundary` refuses a time that a change may lie on either side of. The audit trail, an inherited trail, undo, a backup as of a time and a restore all use it. The trail marks those changes.

**Options that lost,** by reasoning. To refuse writes in doubt would refuse revocations. To date them again would change a snapshot that has been read. A bare flag would refuse every time for as long as a paused machine's step of ten seconds is not accepted, which can be weeks under a schema with no expiry.

**Cost.** A doubted record takes 9 more bytes. Each end of a period costs two more calls to a voter, and more inside a doubt. An inherited trail has only changes, so there the refusal lasts until the next undoubted change, or the restore.

**Limits.** A base has no mark of its own, so a backup's first base is judged by the record after it. Undo's five minutes between the rounds of a deletion still go by the times that they bear.

**Records from before format 5** have no mark, so a time from then is refused unless the operator gives `--accept-times`. A node knows the format of a revision by its placement. A backup's changes do not say theirs, but a base has idempotency keys only from format 5 on, and the follower takes such a base as soon as it can. So a restore refuses a time whose base has none, and marks the changes until the first that has. `TestATimeFromBeforeFormat5IsRefused` and `TestNoTimeMisplacesADoubtedWriteFromBeforeFormat5` fail without that.

**Tests.** `TestNoTimeMisplacesAWriteFromBeforeAStepWasAccepted`, `TestNoTimeMisplacesAWriteFromWhileAClockWasSetBack`, `TestABaseThatWasTakenInDoubtDoesNotPassForAnEarlierMoment` and `TestAWriteBearsTheTrueTimeOrASpanThatHoldsIt` fail without the mark.

## Inherited trails of unknown format

Two kinds of inherited change could be from before format 5, and bear no mark.

- Those before a backup's oldest base, once the bases without keys had been removed. The follower now notes the first base with keys that it has seen. Without that note, a restore gives the changes before the oldest base that base's time as their latest. To mark them as ahead would have refused every earlier time too, such as `--since 30d`, after the restore of any older backup.
- Those that version 6 restored. A trail that was inherited below format 6 refuses every time before its restore. It knows that from the placement before the inherited records, so it cannot once that alone has been trimmed.

The cost is that some sound times need `--accept-times`. `TestATimeBeforeTheOldestBaseIsInheritedOnlyIfItsFormatIsKnown` and `TestATimeInATrailThatWasInheritedBelowFormat6IsRefused` fail without these.
