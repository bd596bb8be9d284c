# Three new kinds of line in the decision log were not as the manual said

State: fixed.

Found by an independent tester (a model).

They came with the fixes for [required permissions](required-permission-not-logged.md), [AuthZEN's items](authzen-bad-item-not-logged.md) and [replays](explain-logs-new-decisions.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| The retry of a saved change was logged as allowed again | The node judges the permissions before it learns that the key was used | A change whose token is not after the judged snapshot has no line |
| A batch that was over its quota logged only its invalid items, with errors that nobody was told | Only those items travelled with the bulk check | `authzen.Origin` has every item, and the call's own failure comes first |
| A search for actions was marked `exact` | Its inner bulk check names a snapshot | No line of AuthZEN's is `exact` |

**Cost.** None.

**Test.** `TestQuestionsThatFailBesideOthersAreLogged`.
