# A census that pays for expired rows

## The problem

A long LookupResources [begins a census](hurried-lookups.md) of its type, which is to get a quarter of the work. The census was charged for the live rows that it got, so it could [pass over millions of expired ones](bugs/lookups-scan-expired-rows.md) for nothing.
That was no oversight that a counter would mend. The point at which the census takes over from the walk, the *cut*, fixes the order of the results, and a cursor was only a count. So the cut had to follow from the snapshot alone, and nodes remove expired rows at different times.

## The options

| Option | Outcome |
|---|---|
| Charge for expired rows, and change nothing else | Wrong. Two nodes cut at different points, and pages repeat or miss results |
| A limit on the rows that a scan examines, and a cursor that says that the census was given up | Not built. It was the plan. It needs a new field between nodes, three states in the cursor, and a threshold. Past the threshold, four stores with some expired shares would be listed by walking 200,000 tables again |
| Charge for expired rows, and put the cut in the cursor | Built |

The walk's own order does not depend on the census. After the cut come the type's other objects, by id. So the whole order follows from one number: how many candidates came before the cut.
A page whose cursor has that number walks so far, and then finishes the census, whatever that costs on its node. A page whose cursor lacks it may cut anywhere from its own start on.

No message between nodes had to change. Nothing has expired at time zero, so the census scans at that time, and passes over expired rows itself. It skips the rest of an object's rows only once it has seen a live one.

LookupSubjects lists by id either way, so its census pays at any format. LookupResources does from format 7 on, since a node of version 7 must be able to go on from a cursor until then.

## The result

This is the tester's script, with 3 million expired shares, on two cores of a busy machine. Each figure is the best of five calls, in one run.

| Call | Without the shares | With them, before, as the tester saw | With them, now |
|---|--:|--:|--:|
| LookupSubjects | 32 ms | About 1 s | 30 ms |
| LookupResources | 12 ms | About 1 s | 28 ms |

The two scripts that the census was built for took 34 and 112 ms, as before.

## What is left

A later page must finish a census that an earlier one has cut at. That is slow if its node keeps many more expired rows than the first node did, which lasts until its next merges.
