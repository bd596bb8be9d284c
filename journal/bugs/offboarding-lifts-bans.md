# The guide's offboarding lifted the user's bans

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the clients and keys.

**How it showed.** A banned user was offboarded, and could then see a document that is shared with everyone.

**Cause.** The recipe deleted by subject alone, which matches bans as well as grants.

**Fix.** It deletes for each relation that grants, and the guide says why.

**Cost.** One call for each such relation, so an offboarding is no longer one commit.

**Test.** `TestOffboardingRemovesOneUsersGrantsAndNothingElse` fails with the old recipe. The tester's script has its own copy of the old one, so it still shows the harm.
