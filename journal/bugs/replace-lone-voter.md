# Replacing a lone voter founded an empty cluster, and reported success

State: fixed. X51.

Found by an independent tester (a model), working on the voters and their recovery.

**How it showed.** The manual said to list the new voter in place of the old. With no other voter in its file, the new one founded a cluster, and `pemba voter add --replace` said that it was a member.

**Cause.** The command took "the new voter is seated and the old one is not" for a finished swap, in whichever log answered.

**Fix.** It refuses to replace a voter in a log whose members have never changed and do not include it, and refuses any change while the voters that answer belong to different clusters.
A repeat of a finished swap still succeeds. The manual now says to list both voters when the old one is alone.

**Cost.** None.

**Test.** `TestReplacingALoneVoter` failed before the fix. It also makes the swap in the way that the manual now gives.
The script now passes.
