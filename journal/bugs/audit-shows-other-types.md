# The trail showed a limited key the names and ids of other types

State: fixed.

**Found by** an independent tester (a model), working on backups and the trail.

**How it showed.** One change wrote a `doc` row and also cleared an object of another type. A key with `audit:doc` saw that type, its relation and the object's id in the entry's filters.

**Cause.** Only a record's updates were cut down to the selection.

**Fix.** A limited key is shown a filter only if it could have named all of it. That covers a deletion's filter with no resource type, and changes from before a restore.
A hidden filter no longer makes its record match either, or a key could have confirmed a guessed id with `--subject`.

**Cost.** Such a key may see a deletion without its filter. A write's metadata is still shown with any of its rows, as Watch shows it.

**Test.** `TestTheTrailShowsALimitedKeyNoFilterOfAnotherType` fails without the fix.
