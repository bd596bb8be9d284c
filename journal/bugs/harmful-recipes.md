# Two recipes in the manual did harm

State: fixed. X16.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** The search key in docs/keys.md could watch only documents and folders, so its index never heard that a user had left a group. The guide's offboarding, given an empty id, deleted every user's rows.

**Cause.** The key lacked a type on which the permission depends. In the API an empty id is no id, as in SpiceDB, so the filter matched all users.

**Fix.** The key has no types, and the page says why. The recipe refuses an empty id before it calls.

**Tried and dropped.** Refusing such a filter in the node: protobuf cannot tell an empty id from none, and deleting all of one subject type's rows is a legal call that SpiceDB's users make.

**Cost.** None.

**Test.** `TestTheSearchKeyOfTheManualHearsOfAUserLeavingAGroup` reads the key from the page, and `TestOffboardingRemovesOneUsersGrantsAndNothingElse` runs the code that the guide prints. Both fail with the old recipes.
