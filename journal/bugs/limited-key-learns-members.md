# A key that is limited to types learnt about other types

State: fixed for the names of types. That a key learns a team's members by sharing with it has no possible fix. X20.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A key for `doc` named any type as a subject. One that existed got "no" or no rows, and one that did not got an error. The same went for the relations of other types.

**Cause.** The key was asked only about resources. Subjects were judged by the whole schema.

**Fix.** A key's reach is every type and userset that the relations and permissions of its own types depend on. A subject outside it can have no access, so refusing it hides no grant.
Each call refuses it before it asks the snapshot's schema anything else, with the code and reason of an unknown name. A key with `read-schema` is exempt, as it can read every name.

| Other option | Why not |
|---|---|
| Answer "no" for unknown types too | A misspelt revocation would report success |
| `PERMISSION_DENIED` | A misspelt type would change its code, and so would every call before the key's types are in the schema |
| Judge once, in the guard, by the node's newest schema | A read at an old snapshot, or on a lagging node, would be refused wrongly |

**What remains.** If the schema lets a document be shared with another application's team, a key for documents can share one, and then a check or a lookup on it says who is in the team. The check stream gives slots only for the key's own types.

| Design | How it fails |
|---|---|
| Refuse a write that names another type's userset, from a key that may also check | It was tried in the guard. It ends sharing with teams, which is what such a key is for. And the key still learns the members of each team that a document is already shared with, or that an arrow leads to |
| Evaluate as if other types had no relationships | Members are denied what they were given, and behind an exclusion a banned team is allowed |
| Refuse lookups of subjects that pass through other types | Checks give the same answers, one user at a time, and 10,000 in a bulk check |

## Why no fix is possible

In one history a user shares a document with the payroll team, and Ana then opens it. In another the application wants to know whether Ana is in that team. Both send the same write and the same check, under the same key.
P3 requires the true answer in the first, and that answer is the leak in the second. Only the schema can tell them apart, by not letting documents be shared with that type.

**Cost.** For a limited key, two map lookups for each subject, and one walk through the schema when that changes. Not measured.

**Test.** `TestNoCallTellsALimitedKeyWhetherANameOutOfItsReachExists` compares the answers about an existing and a missing name in every call; it failed before the fix, as did `TestAKeysReachIsThatOfTheSnapshotsSchema`.
`TestALimitedKeysAnswersFollowTheSchemaIntoOtherTypes` holds the answers to P3, and `TestALimitedKeyCannotLearnATeamsMembersBySharingWithIt` is expected to fail.
