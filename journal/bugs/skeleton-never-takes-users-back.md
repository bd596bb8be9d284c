# After one skeleton had been dropped for its size, users stayed out for good

State: fixed.

Found by an independent tester (a model), working on long runs.

**How it showed.** A skeleton filled with deleted objects and was replaced. The next had room for all users, but did without them until the node was restarted.

**Cause.** Whenever a graph ended for want of room, the keeper noted that subjects do not fit. Only a new schema cleared that. The pause before subjects are tried again also doubled for the life of the process.

**Fix.** The note is gone. The next graph inherits only the pause, and then weighs the subjects by the counts. The pause begins again once subjects have been whole for five minutes, or for as long as the last pause.

**Cost.** Subjects that fit by the counts but not in fact are read again, at most once an hour in the end.

**Test.** `TestSubjectsComeBackAfterAGraphHasEndedForItsSize` and `TestTheSubjectsPauseBeginsAgainOnceTheyHaveLasted`.
