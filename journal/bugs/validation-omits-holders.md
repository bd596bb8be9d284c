# `pemba validate` passed a list that left out a user who had the permission

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on the tools for schemas.

**How it showed.** Ana had it through an arrow to `self`, or as the exemption from a ban on `user:*`. A list without her passed.

**Cause.** A subject was listed only if some grant named it.

**Fix.** Every object in the file is checked. One that has more than its type's wildcard is listed, with the key itself as its source if no grant names it.

**Cost.** A file that left out such a subject now fails, and prints the line to add.

**Test.** `TestAValidationListsThoseWhomNoGrantNames` fails without the fix.
