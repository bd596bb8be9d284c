# Writes do not resume after keyed writes have filled a voter's small disk

State: open. No fix has been tried.

**Found by** an independent tester (a model), working on the log.

**How it showed.** On a disk of 64 MB or less, writes did not resume in four runs of five. The fifth took eight minutes.

**Test.** There is none. A simulated disk did not reproduce it.
