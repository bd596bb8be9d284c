# A stored schema with a misspelt ban went on allowing

State: fixed. de224f49 has it. X12.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** `view = viewer - parent->baned` excluded nobody. WriteSchema refuses it, but a schema that a release before that rule stored, or a
backup of one, is still served.

**Cause.** In the language, as in SpiceDB's, an arrow to a name that no type has matches nothing. Only the schema's author knows what was meant.

**A wrong conclusion.** It was once closed as having no fix. One author mistyped the name and wants Ana denied, another retired a list and wants her allowed, and their
data are the same to the byte. That shows only that no *answer* suits both. The input is ambiguous, so it can be refused, and the second author loses one edit.

**Fix.** The plan marks each permission that subtracts a dead arrow, through any odd number of exclusions. Its checks are walked, and such an arrow is unknown, like a
failed condition, wherever the object has something on its left. So a check that is denied anyway, or allowed in another way, is answered, and the rest fail with
the arrow's name and the remedy. Lookups, covers, filters and counts of such a permission are refused whole. The plan's layout and fingerprint are as they were, so stored data opens unchanged.

**Ruled out.**

| Way | Why not |
|---|---|
| Fail every check of such a permission | It also stops the owners, the strangers and the objects with no parent, whose answers no spelling could change |
| Take the arrow for true | A failure would become "no", which a further exclusion turns into "yes" |
| Correct the name | There may be several near names |
| Refuse to restore, or to finish an upgrade, until the schema is corrected | A backup's files are checksummed, so it could not be used. A held upgrade goes on allowing |

**Cost.** An application with such a schema has calls refused from the upgrade until it writes a corrected one, and exact snapshots from before the correction stay so. A row on the arrow's left counts even if it has expired
or its condition fails. Where only subjects' lists hold that relation, every object is taken to have one. Trees and Grants show the schema as it is written.
The random cases now have `nil` for such arrows, which leaves the reference's answers as they were.

**Test.** `TestAStoredDeadArrowAllowsNobodyWhomItWasMeantToBan` and `TestAStoredDeadArrowIsNotLookedUpPast` fail without the fix. `TestNoCheckAllowsThatAnySpellingOfItsDeadBansWouldDeny` holds random schemas to the reference under several corrections.
