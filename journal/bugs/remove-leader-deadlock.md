# Removing the leader could stop the log for good

State: fixed. X59.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** The leader of two voters, or of four with one dead, was removed, and its connections were reset just as that was committed. No restart or override brought the log back.

**Cause.** The leader stepped down once it had applied its removal, and never sent the news again. The others held the entry but still needed its vote, which it refused, since its log was longer.

**Fix.** Voters already tell each other their newest list of members. That now names its entry's term, and a voter with no leader commits the entry if it holds it (`commitMembership`).
Handing over before the removal would not be enough, since a voter that is being removed can be elected again before the entry commits. Applying a change of members also syncs the commit index now, so that a crash does not bring a removed voter back into the count.

**Cost.** One sync for each change of members.

**Test.** `TestLogGoesOnIfNobodyHearsThatTheLeadersRemovalIsCommitted` fails with the call of `commitMembership` taken out.
The script now passes. The simulation removes leaders, but its network cannot lose one message, so it does not find this.
