# An absent list is empty

## The problem

A node that held all its lists still went to disk for every object that had none: a new document, a user in no group, a group with no
subgroups. In a profile at 100,000 checks/s that was 2.5% of a node's time. It also gave fresh-token checks a late second frame, and
anyone who asks about objects that do not exist a read of the disk each time.

## Options

| Option | Verdict |
|---|---|
| Read, and cache the empty list | Built: `7ebbc29`. 48 bytes for each, and a read first. |
| Mark a slot complete, and replay recent edits at that moment | Not built. Warming takes longer than edits are remembered. |
| **Mark every absent list that an edit touches, until its slot is complete** | Built: `5ae0277`. |
| A filter of all groups that have subgroups, on every node | Not built. It would also spare the copies of empty groups, about 8% of a node's time by our estimate. |

## What made it delicate

A miss used to cost only time. Now a false miss is a wrong answer, and the table's readers take no lock. Three things could fake one:

- a record that is moved while it is sought, so the search now says when it passed such a cell;
- an eviction, so the first one ends the rule for that generation;
- warming that was cancelled, which returned no error. That was harmless until now.

Probes are left out, since every pair of objects has one.

## Result

In 5.7 million checks on one node, with writes, 13,721 lists were read from disk, counting those that peers asked for while it warmed. We had expected
warming to get faster too, since peers no longer make the disk look for empty groups. It took 46 to 58 s where it had taken 55 to 64, one run each.
A node whose lists do not all fit gains nothing, and no longer reads empty lists while it warms.
