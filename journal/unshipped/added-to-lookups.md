# Additions to journal/lookups.md


## The square that a check for each candidate leaves

"A lookup only finds candidates, and the engine decides" has a cost that the workloads above hid: one check can be as large as
the whole lookup. Two schemas showed it. With `view = (viewer + parent->view + child->view) - banned`, a check of any folder can
pass through all of them. With `member = direct - banned` in each of 20,000 nested groups, each group's users are a class of their
own, and each class's check goes down through every group.

| Way | Outcome |
|---|---|
| Let the checks of one lookup share a memo | Not built. It helps Resources only, where the subject is fixed. It would also put a table that outlives a pass into the hot evaluator |
| Tell the engine which usersets are known to hold | Not built. A walk in depth may try `child->view` before the known `parent->view`, and so still visit everything |
| Resources: check only the *remainder* | Built. The walk came by one operand and knows that it holds, so `(viewer + parent->view) - banned` becomes `- banned`. Three-valued logic over the rest gives yes, no or unknown, and only unknown takes the whole check |
| Subjects: *bounds* from the leaves upward | Built. This is the "second evaluator" that was refused above, cut down to what is sure: three least fixed points over the descent's circuit, from the few leaves that name the subject. Its feared cost, thousands of steps in nested groups, is avoided by jumping over regions of unions, and by going in depth and stopping at the root |

Neither changes the order of results, so cursors work across releases with no gate.

One node on two shared cores, through HTTP with `curl`, on trees with four children to a parent. Each group has two users and bans one of them.
Each row's change acts on that row alone.

| Lookup | 0d57b4c | Now, three runs | Ten times the size |
|---|---|---|---|
| 12,000 folders, one ban | 0.93 s | 0.27, 0.30, 0.29 s | 2.3, 2.5, 3.0 s |
| 20,000 groups, a ban in each | Cut off at 60 s, with 61% listed | 0.67, 0.67, 0.63 s | 5.7, 6.9, 6.0 s |

**A wrong guess:** that reading an arrow for the remainder is always cheaper than the whole check. For `holder & role->read` it
added a read to a check that was small already, and a test that counts rows caught it. So an arrow is read only where the operand that holds
is itself an arrow or a permission.

Nine bugs were planted. The property tests caught seven at once. One was no bug: narrowing the right side of an exclusion is sound too, so
its guard was deleted. The last, an arrow with more rows than were read, needed a case of its own.

Left: a page at a later snapshot cannot use what the first page's walk knew, so on such a schema it still takes a whole check for each folder.
A chain of groups costs its depth for each class.
