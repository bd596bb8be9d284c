# A flood of long and middling checks starves one kind

State: open.

**Found by** an independent tester (a model), trying to break the fix of [flood-of-long-checks-answers-none](flood-of-long-checks-answers-none.md).

**How it shows.** One key floods a node with checks that need a long pass, and sends some that need most of a quick one.

| Mixture | Before that fix | Now |
|---|---|---|
| One middling check in 3 or 10, at eight times the top rate | Not run. Long checks alone got no answers | 18 to 262 long checks a second, against a top rate of about 1,000 |
| One in 100, at three times the top rate | All middling checks are answered, and 36 to 74 long ones a second | 53 to 68% of the middling checks are refused, and 1,400 to 1,800 long ones are answered a second |

**Cause.** A check's cost is unknown until its first pass. The node either makes those passes, which starves the checks that it has admitted, or cuts them short, which refuses checks that a whole pass would have answered.

**Why the fix stays.** The second row is a regression for the middling checks, but the node answers over twenty times as many checks in all, and only the flooding key's are refused. We tried nothing further.

**Test.** `TestAFloodOfLongChecksRefusesNoCheckThatAQuickPassWouldAnswer` is an expected failure, for the second row.
