# Some calls read all of their larger side

State: fixed for checks, most lookups and sparse grants, and open for the cases at the end. The answers were right.

**Found by** scripts made from public reports and real applications' models, and then by [a generator](../finding-cliffs.md).

| How it showed | Fix | Test |
|---|---|---|
| 30,000 expiring shares of a folder made each check below it 50 times slower | [Guarded links are searched in place](../climbs.md#guarded-links) | `TestACheckDecodesFewOfManyExpiringShares` |
| Listing the users of 20,000 conditional shares grew as the square | That, and LookupSubjects decides a quick condition as it reads the row. Its checks had lost the skeleton after 4 s | `TestSubjectsBehindDecidedConditionsTakeNoChecks` |
| With `see = reader + child->see`, a denial read every descendant | [Checks climb beyond groups](../climbs.md#arrows) | `TestACheckDoesNotReadEveryDescendant` |
| Listing four stores took 3 s, and a first page through 30 roles as long | [A lookup hurries](../hurried-lookups.md) | `TestALookupCostsLittleMoreThanItsPage` |
| A list of one grant read every descendant | [A survey from below](../finding-cliffs.md#grants-from-below) | `TestGrantsDoNotReadEveryDescendant` |

**Still open.**

- A cover reads all that its subject reaches, however little it returns. `TestACoverOfFewObjectsDoesNotReadAllThatLeadsToThem` is expected to fail.
- A list of grants reads all that lies below its resource if other resources have many grants.
- A check still reads every descendant if its subject is a userset, or if the node has no room for subjects in its skeleton.
- LookupSubjects takes a check for each subject whose condition lacks context.
