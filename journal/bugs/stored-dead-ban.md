# A stored schema with a misspelt ban goes on allowing

State: no fix possible. X12.

**Found by.** Earlier tests and a reading of the journal and documents.

**How it showed.** `view = viewer - parent->baned` excludes nobody. WriteSchema refuses it, but a schema that a release before that rule stored, or a
backup of one, is still served.

**Cause.** In the language, as in SpiceDB's, an arrow to a name that no type has matches nothing. The answer is right by the schema, and only its
author knows what was meant.

**Fix.** None. `pemba status` and `pemba validate` name the arrow.

**Tried, or ruled out.** Failing such checks would stop a working application at an upgrade, even where the arrow is a placeholder, and would change
old snapshots' answers. Refusing to restore would keep a backup from ever being used, since its files are checksummed. Both break the promise that a
stored or restored schema keeps working. Guessing the name could ban the wrong users.

**Test.** `TestAStoredMisspeltBanDoesNotAllow` is marked as expected to fail.
