# A stored schema with a misspelt ban goes on allowing

State: open, and `TestAStoredDeadArrowAllowsNobodyWhomItWasMeantToBan` is expected to fail. It had been closed as: not a fault. The answer is [exact for that schema](../../docs/modelling.md#permissions). X12.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** `view = viewer - parent->baned` excludes nobody. WriteSchema refuses it, but a schema that a release before that rule stored, or a
backup of one, is still served.

**Cause.** In the language, as in SpiceDB's, an arrow to a name that no type has matches nothing. The answer is right by the schema, and only its
author knows what was meant.

**Why there is no fix.** Take `view = viewer - parent->banned_v2`, where a folder has only `banned_v1`, and Ana is a viewer who is in the parent's `banned_v1`.
One author mistyped the name, and wants Ana denied. Another has retired the old list ahead of a new one, and wants her allowed. Their schemas and relationships are the
same to the byte, so any rule gives both the same outcome. The second is owed "allowed": 0d57b4c's manual says that such a stored or restored schema keeps working,
and `zed validate` 1.2.1 passes that assertion, with a warning. So whatever denies the first author's check, or fails it, breaks a promise to the second.

**Ruled out.**

| Way | Why not |
|---|---|
| Fail every check that subtracts a dead arrow | It stops a working application at an upgrade, and changes old snapshots' answers |
| Fail only where the arrow's left has a relationship, or only where the subject is in a relation with a similar name | The example above meets both tests |
| Correct the name | It bans the second author's users, and there may be several near names |
| Refuse to restore, or to finish an upgrade, until the schema is corrected | A backup's files are checksummed, so it could not be used. A held upgrade goes on allowing |

`pemba status` exits 1 and names the arrow, `pemba validate` fails, and no later WriteSchema is accepted until it is corrected.

**Test.** `TestAStoredDeadArrowCanBeCorrected`.
