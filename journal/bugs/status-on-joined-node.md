# Status on a joined node said that a log without a majority would recover by itself

State: fixed. X117.

Found by an independent tester (a model), working on the operator's tools.

**How it showed.** Three of five voters died. A node that had joined, and had never been asked for its status, reported one nameless voter, and that enough voters answered.

**Cause.** A joined node starts with the voters' addresses alone, and took their names and regions only from a voter that was serving.

**Fix.** It takes them from any voter that answers. If none does, it lists each by its address.

**Cost.** One more round of questions, the first time.

**Test.** `TestAJoinedNodeNamesTheDeadVoters` fails with either part of the fix taken out. The script now passes.
