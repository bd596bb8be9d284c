# A banned user was allowed if the folder got its number during the check

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** A node had no room for subjects. A folder had only direct users, and so no number in the skeleton. While a check of a document in it ran, a write shared the folder with a group. The check allowed a user who was banned at every revision. Assumed memberships lead to the same path on any node.

**Cause.** To narrow the document's 100 groups, the pass climbed from the subject's list, and left out the objects that had no numbers. It later found the folder's new number, and took its absence from the finished climb for proof that the subject was not in it.

**Fix.** The reader keeps the groups that it has left out. Both places that conclude something from an absence, `rulesOut` and `NarrowList`, read that one list, and neither asks the dictionary again.

**Cost.** For a subject that has such groups, ruling out a set loads that object's ID. This was not measured.

**Test.** `TestAPassFindsABanOnAnObjectThatIsNumberedWhileItRuns` makes the write between those two steps, and fails without the fix.
